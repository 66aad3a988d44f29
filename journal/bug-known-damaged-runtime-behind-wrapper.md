# A damaged runtime behind a wrapper script gave verdicts

**Found.** A test of the known issues. With a shim as `python3`, a deleted module failed a correct engine, and revised an earlier campaign.

**Cause.** The watched directories were derived from the command's first word, which was the shim or `sh`.

**Fix.** In its self-test, the runner reports the programs of the child and its descendants. The executor watches those that are in the
runtime paths, up to 32, and `ldd` stays confined.

**Cost.** A new message of the runner protocol, which older executors skip. Saved builds do not send it.

**Test.** `machine_faults::damaged_runtime_behind_a_script_is_refused` end to end, and `programs::tests` in the executor for paths outside
the runtime paths.

**Other options and limits.** Parsing scripts cannot follow a version manager.

**Later programs.** Each scan of an execution's processes now reports programs that are new since `configure`, and the executor watches them from then on.
`machine_faults::damaged_runtime_of_a_program_that_starts_after_configure_*` tests it; it was not run without the fix. It costs two reads of `/proc` for each process and scan.

**Not fixed** for a program that is damaged before a scan has seen it: [workers_late_runtime_is_not_watched](../tests/known-issues/bugs/workers_late_runtime_is_not_watched).
The worker then has no intact state to compare with, as for damage before its start.
