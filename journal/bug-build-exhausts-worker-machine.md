# A build can exhaust a worker's machine

**Found by** a review of the manual. Guarantee 6 says that no engine takes a worker down.

**Cause.** Confinement does not bound a machine's memory or processes; see the limits in docs/confinement.md.

**Fix.** An engine wrote 96 MiB to a `memfd_create` file under a limit of 32 MiB, and passed. Open files of that kind now count in the sum of the processes, which is read at
every 1,024th request and at the end. The cases `memory_file` and `small_memory_file` of `process_tree::memory_limit_applies_*` test it.

**Not fixed.** Nothing bounds the sum between two readings, nor the number of processes. [workers_process_count_is_unbounded](../tests/known-issues/bugs/workers_process_count_is_unbounded) shows that an engine
has only its worker's `RLIMIT_NPROC` and cgroup. That limit counts all threads of the user, so a lower one would make results depend on the other jobs.
