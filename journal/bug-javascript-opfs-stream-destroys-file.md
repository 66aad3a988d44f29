# A writable stream always left the old or the new content

**Found.** An independent test of the JavaScript host. An engine that rewrote one OPFS file and acknowledged 40 s later passed 50 seeds. Chromium 156 on ext4 lost the whole file in 4 of 4 power losses.

**Cause.** The host synced a swap file and renamed it, as ext4 does for a replacing `rename`. Chromium renames nothing: it changes the name in its unsynced
database and deletes the old file, which ext4 commits within 5 s.

**Fix.** With [separate names and contents](bug-javascript-opfs-new-file-lost.md), closing a stream, moving onto a file and removing one delete the old content.
A timer commits that deletion after up to 5 s, as the seed chooses. A name without content counts as absent.

**Cost.** One timer and one sync for the deletions of up to 5 s. `close` no longer waits for a sync.

**Test.** `typescript_browser_defects::writable_stream_puts_the_old_content_at_risk`. The engine that the suite held for correct had this defect, and now writes a file for each edit.

**Wrong guess.** A name without content was expected to stay unusable until it is removed. With the numbered files deleted from a real profile, Chromium
did not list such names, and `create: true` gave an empty file.

**Limits.** `NAME.crswap` is still not listed while a stream is open.
