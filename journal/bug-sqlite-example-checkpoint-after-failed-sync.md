# The SQLite example lost commits after two failed syncs

**Found.** An independent test of the storage faults: 9 of 1,500 seeds with 90 storage errors each failed. It was open whether the simulated disk was at fault.

**Cause.** It is not. In seed 161, a commit's sync fails, and the next start recovers that commit from the WAL. Its own sync then fails and drops all
unsynced frames. The error closes the connection, whose checkpoint trusts the WAL index and copies the older frames at those offsets into the database. A file system that
reverts the pages of a failed sync would do the same.

**Fix.** The example sets `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE`, and docs/hosts/async-and-sqlite.md says why.

**Cost.** The WAL stays after a close.

**Test.** `failed_sync_that_drops_recovered_frames_is_not_followed_by_a_checkpoint` has that seed, which failed in a campaign before the fix.

**A related report.** With `journal_mode=truncate`, seed 5500972 of shared_device.toml still fails with `file is not a database`. The first transaction of
a new database fails, and SQLite truncates the file without a sync. Its next start deletes the journal, and a power loss then keeps some of the pages but not the truncation.
POSIX and the documented torn writes allow that, so the failure is one of SQLite in that mode, and no bug of the simulator.
