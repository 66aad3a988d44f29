# An endless loop with a system call was no `handler_timeout`

**Found.** An independent test of the process host. A client that calls `recv` forever after the end of the data held a job for hours, and
gave no source line.

**Cause.** The scheduler ends a handler after 10 ms of virtual time, so no handler was long.

**Fix.** After 2,000,000 calls without a moment at which all threads wait, the node no longer pauses, and the handler timeout applies. The
count is per node, so that it also covers threads that wake each other forever.

**Cost.** A correct program that polls without a pause for an event of the network or the disk gets `handler_timeout` if that takes over 0.2
s, or 4 s with `sched_yield`.

**Test.** `process_host::hang_is_located_and_a_spin_that_counts_is_unsupported`, with the action `busy_loop`.

**Other options and limits.** Counting consecutive pauses would fail, because edits and reads reach a busy client between them.
