# A build can exhaust a worker's machine

**Found by** a review of the manual. Guarantee 6 says that no engine takes a worker down.

**Cause.** Confinement does not bound a machine's memory or processes; see the limits in docs/farm/confinement.md.

**Fix.** An engine wrote 96 MiB to a `memfd_create` file under a limit of 32 MiB, and passed. Open files of that kind now count in the sum of the processes, which is read at
every 1,024th request and at the end. The cases `memory_file` and `small_memory_file` of `process_tree::memory_limit_applies_*` test it.

The runner also lists the processes every 100 ms. More than 4,096 threads in all, or a sum of twice the memory limit, ends the execution with `memory_limit`.
`process_tree::large_sum_during_a_request_and_too_many_threads_*` tests both; it was not run without the fix. The cost is one listing of `/proc` each time.

**Other options and limits.** `RLIMIT_NPROC` counts all threads of the user, so a lower one would make results depend on the other jobs, and it does not apply to root.
A build that is written to exhaust the machine can do so between two listings, which docs/farm/confinement.md states.
