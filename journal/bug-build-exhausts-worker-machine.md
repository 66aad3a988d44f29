# A build can exhaust a worker's machine

**Found by** a review of the manual. Guarantee 6 says that no engine takes a worker down.

**Cause.** Confinement does not bound a machine's memory or processes; see the limits in docs/confinement.md.

**Not fixed.** In [workers_memory_file_escapes_memory_limit](../tests/known-issues/bugs/workers_memory_file_escapes_memory_limit), an engine writes 96 MiB to a `memfd_create` file under a limit
of 32 MiB, and passes. [workers_process_count_is_unbounded](../tests/known-issues/bugs/workers_process_count_is_unbounded) shows that it has only its worker's `RLIMIT_NPROC` and cgroup.
