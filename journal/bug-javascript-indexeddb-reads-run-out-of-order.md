# Read-only transactions of IndexedDB started out of order

**Found by** an independent test of the JavaScript host. A client that applied a log in order, with one read for each entry, failed. Release 0.2.0 passed it.

**Cause.** [Each transaction had its own delay](bug-javascript-async-fs-race-passes.md), and shared locks do not order them.

**Fix.** The transactions of a tab start in the order in which they got their locks, each in a task of its own.

**Cost.** None measured.

**Test.** The probe `reads_keep_their_order`. This was not run alone without the fix; the finder's script failed before it, and passes now.

The saved plan of RxDB's `own_write` depends on these delays, and passed after the fix. The same four steps fail with 1 of 12 other values of `plan_seed`, and the file now has that one.
