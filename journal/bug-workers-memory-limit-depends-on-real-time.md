# Above the memory limit, a child's verdict depended on real time

**Found.** An independent test of the workers. A leak gave `fail` with a `MemoryError`. A brief peak passed, but was `memory_limit` when the
engine was paused.

**Cause.** The runner sampled the current resident size of the direct child, and `RLIMIT_DATA` refused allocations 256 MiB above the limit.
Timing decided which came first.

**Fix.** The kernel's peak decides: `VmHWM` while a process runs, and `ru_maxrss` once it is reaped, both without library pages. It is
checked at the end of every execution and at every exit, so a sample only finds earlier what that check would. Every child gets the hard
data limit, 66 times the memory limit.

**Cost.** Two listings of `/proc` for each execution. An engine whose brief peak went unnoticed now gets `memory_limit`.

**Test.** `process_tree::memory_limit_applies_to_the_peak_*` in the conformance suite, with and without a script.

**Other options and limits.** The kernel keeps no peak of a sum, and a sum of peaks counts the pages of forks several times. So the
proportional sizes are added only at every 1,024th request and at the end. A cgroup would be exact, but needs delegation.
A peak within a few MiB of the limit can vary with the
runtime's allocator.

**A brief sum.** Four children held 141 MiB under a limit of 64 MiB between two such readings, and passed. The sum is now also read every 100 ms.
Applying the limit itself there would make the verdict depend on real time for every engine near it, so that reading ends an execution only at twice the limit.
`process_tree::large_sum_during_a_request_*` tests it; the expected-failure test showed the bug before.

**Not fixed** below twice the limit, or for less than 100 ms: [workers_brief_sum_exceeds_memory_limit](../tests/known-issues/bugs/workers_brief_sum_exceeds_memory_limit).
No exact fix exists without a delegated cgroup, because the kernel records that peak nowhere else.
