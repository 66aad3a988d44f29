# `getrlimit` returned the limits of the host

**Found.** An independent test of containment. An engine derived a setting from `RLIMIT_NOFILE`. `run` raises that limit and `replay` does
not, so no saved failure replayed.

**Cause.** The filter allowed `prlimit64` for the runner's own memory limit, and no override covered `getrlimit`.

**Fix.** The filter allows the call only for the two memory limits, and the policy answers the others with constants. `getrlimit`, `gettid`,
`getppid`, `clock_getres` and `pthread_getaffinity_np` are overridden.

**Cost.** `setrlimit` of any other limit has no effect at the level `full`.

**Test.** `containment::limits_and_ids_of_the_host_are_constants` in tests/runner.

**Other options and limits.** `sched_getcpu` and `AT_RANDOM` make no system call, and were fixed later: `sched_getcpu` and `getcpu` are
overridden, and the server overwrites the 16 bytes. The same test covers both. A constructor still reads the real ones. `poll` without descriptors is still not trapped, and `sysconf` is covered only at the level `full`.
