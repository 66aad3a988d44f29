# With a mapped file, `memory_limit` depends on real time

**Found by** an independent test of the hosts' fixes. An engine that maps 64 MiB briefly gets `memory_limit` under a limit of 32 MiB, and passes if it sleeps before it unmaps. After that, a heap of 64 MiB passes too.

**Cause.** [The check of the peak](bug-workers-memory-limit-depends-on-real-time.md) subtracts from `VmHWM` the largest `RssFile` that a poll has seen.

**Considered.** Reading `RssFile` only between requests makes the subtraction deterministic, but then a brief mapping always counts, and the polls that protect the machine
still see what the last check does not. `clear_refs` would reset the peak, but confinement admits no write. The kernel keeps no peak of anonymous pages alone, so an exact
value needs a cgroup, or a stop at each `munmap`, `madvise` and `brk`.

**Not fixed.** `tests/known-issues/bugs/workers_mapped_file_makes_memory_limit_depend_on_real_time` is expected to fail.
