# The process host did not count shared memory, and missed short peaks

**Found.** An independent test of the process host. A server kept 1,536 MiB of anonymous shared mappings under `--memory-limit 256`. An
independent test of the workers inferred that a short peak passes on a fast machine.

**Cause.** The monitor subtracted all shared pages from each process's resident size. It measured only every 500 ms of real time, and
nothing reported its last measurement.

**Fix.** It adds the allocated blocks of each anonymous shared object, once. Usage falls only when a guest unmaps, discards or ends, so the
host also measures before such a release, whenever the releases since the previous time add up to 1/64 of the limit. The end of the
execution reports an exceeded limit.

**Cost.** One read of `statm` when a process ends, and one for each process whenever 1/64 of the limit has been released. Servers with
shared buffers need a limit that includes them.

**Test.** `process_host::memory_limit_applies_to_guests`: peaks of 160 MiB, private and shared, exceed 128 MiB, and eight consecutive ones
of 48 MiB do not.

**Other options and limits.** `VmHWM` includes the pages of files, and the sum of the peaks of processes is no peak of their sum. Within
1/64 of the limit, the timer can still decide the result.
