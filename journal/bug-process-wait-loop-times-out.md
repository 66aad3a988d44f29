# A correct wait loop is a `handler_timeout`

**Found by** a review of the journal and the history. In the process host, a loop that changes memory while it waits for another thread never ends.

**Cause.** Threads switch only at system calls and recognized spins. Preemption by branch counters or real time was rejected.

**Not fixed.** `tests/known-issues/bugs/process_wait_loop_times_out` is expected to fail. See [Loops without a system call in the process host](spinning-threads.md).
