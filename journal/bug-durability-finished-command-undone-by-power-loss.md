# A power loss undid a finished command

**Found by** an independent test of durability. After a power loss, the output of `shrink` was gone, and a complete run's `farm/` was back with its keys.

**Cause.** `AtomicFile::commit` left the directory's sync to its callers, and only the export did it. Nothing synced a deletion or a new directory.

**Fix.** `commit` syncs the directory, new directories are synced in their parents, and so is the deletion of a local farm. Staged files now stay open until their sync, 128 at a time, because the kernel may forget the writeback error of a closed file. That part came from reading the code, and was not reproduced.

**Test.** `finished_command_has_synced_its_directories` in crates/syncsim-cli/tests/end_to_end/saved_results.rs. It records the syncs, so it needs no root.
