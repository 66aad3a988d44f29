# An idle leader with a frozen file system keeps leading

**Found by** an independent test of the store's fixes. With `fsfreeze` on the leader's disk, four runs of a new build exited with 4, and `farm status` with 0.

**Cause.** Read: [the timer for a stalled disk](bug-store-leader-with-stalled-disk.md) covers reads, writes and fsyncs. An upload blocks earlier, when it creates its file.

**Not fixed.** It has no test yet, because freezing a file system needs root.
