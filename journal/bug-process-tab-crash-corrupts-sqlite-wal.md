# The crash of one tab corrupted a correct engine's SQLite database

**Found.** An independent test of the process host. With two tabs and `journal_mode = wal`, 6 of 16 seeds failed with `SQLITE_CORRUPT` or a
short read.

**Cause.** A guest runs to the end of its handler after a crash has triggered. The disk undoes those changes, but the other tab's mapping of
the WAL index kept them.

**Fix.** The stop of a node invalidates the mapped files of its device. The next node that runs with one, or maps it, reloads it from the
disk.

**Cost.** A comparison of each file that stays mapped when a node stops.

**Test.** `process_faults::crash_inside_a_handler_undoes_the_later_stores_and_releases_a_robust_mutex`.

**Other options and limits.** Ending the guest at the crash would need a new call after every effect, and would not cover a failed sync.
