# A node confirmed data on top of restored files that it had never synced

**Found by** an independent test of the store. After the restore recipe, a submission and a power loss, `store.json` and two blobs were empty.

**Cause.** A start synced only the two databases. The other files that `tar` had written were still in the page cache.

**Fix.** A node syncs every other file of its data directory, and the directory's name, before it opens them. With over 256 files it syncs the file system once.

**Cost.** That many fsyncs at each start.

**Test.** `node_syncs_the_files_that_it_finds_at_its_start`, seen to fail before.

**A parent directory without fsync** then stopped the node at its start, as a review of this fix found. The parent of a mount point can be on squashfs or another read-only file system.
`EINVAL`, `EROFS` and `ENOTSUP` from the parent are now ignored. Test: `a_parent_directory_without_fsync_is_no_error`, not run without the fix.
