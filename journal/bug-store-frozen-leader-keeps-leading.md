# An idle leader with a frozen file system keeps leading

**Found by** an independent test of the store's fixes. With `fsfreeze` on the leader's disk, four runs of a new build exited with 4, and `farm status` with 0.

**Cause.** [The timer for a stalled disk](bug-store-leader-with-stalled-disk.md) covered reads, writes and fsyncs. An upload blocks earlier, when it creates its file.

**Fix.** It also covers opening, renaming, removing, listing, and measuring the free space.

**Test.** `idle_leader_that_cannot_create_a_file_is_succeeded`, with a preloaded library in place of `fsfreeze`. Before the fix it had not ended after 60 s.
