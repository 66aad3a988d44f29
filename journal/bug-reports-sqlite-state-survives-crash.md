# A leaked SQLite connection kept its locks after a crash

**Found.** An independent test of the Rust SDK and its reports. A backend kept its connection in a cycle of `Rc`, and 12 of 40 `quick` seeds
failed with a locked or malformed database.

**Cause.** Only the destructor of a file released its locks and invalidated the WAL index.

**Fix.** A node-local table lists the open files of a start, and releases them when the `NodeScope` ends.

**Cost.** One map entry for each open file.

**Test.** `crash_releases_the_locks_and_the_index_of_a_leaked_connection` in the tests of syncsim-sqlite.
