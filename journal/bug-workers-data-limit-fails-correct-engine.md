# A correct TypeScript engine failed under the documented `ulimit -d`

**Found.** An independent test of the workers. With a hard limit of 6,400 MiB, 60 untouched wasm memories of 128 MiB gave `engine_error`.

**Cause.** `RLIMIT_DATA` counts untouched pages, so children get the hard limit. The check required only twice the memory limit.

**Fix.** A build with child processes needs an unlimited `ulimit -d`, like `ulimit -v`.

**Cost.** A machine with a hard data limit rejects such builds. A cgroup bounds memory instead.

**Test.** `machine_faults::hard_limit_is_refused_by_name_and_soft_limit_is_raised`, now with a limit above 6,400 MiB.
