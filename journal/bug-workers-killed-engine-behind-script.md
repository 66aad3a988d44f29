# One kill of an engine behind a script became a verdict

**Found.** An independent test of the workers. With `sh start.sh`, one SIGKILL of Python gave `engine_error`, then `nondeterminism`, also in
an earlier campaign.

**Cause.** Only a direct child that died of a signal counted as killed. A shell turns the signal into the exit status 137. The CPU timeouts
also measured only the shell.

**Fix.** The statuses for SIGHUP, SIGINT, SIGQUIT, SIGKILL, SIGTERM and SIGXCPU are failed attempts. If the child has descendants, so are
Python's negative statuses and a shell's notice on stderr, which covers a script that goes on after the engine. The fork server adds the CPU
time of all descendants.

**Cost.** An engine that itself exits with one of six statuses gets `attempts_exhausted` instead of `engine_error`. The server lists `/proc`
every 100 ms while a child runs. Saved builds keep their runner, and so the old behavior.

**Test.** `process_tree::kill_behind_a_launcher_*`, which also checks that crashes stay `engine_error`, and
`process_tree::loop_behind_a_script_*` in the conformance suite.

**Other options and limits.** [The status of the process that reads the requests](bug-workers-stopped-helper-hides-engine-error.md) covers a launcher that hides the
signal. `/proc/PID/task/PID/children` is missing in many kernels, so descendants are found among the members of the runner's session.

**Not fixed** for an external SIGABRT or SIGSEGV: [workers_external_abort_blames_engine](../tests/known-issues/bugs/workers_external_abort_blames_engine). A wait status has no sender.
We tried `PIDFD_GET_INFO` with every field requested, on Linux 7.3: an external `kill`, `abort()` and a `kill` of the process itself gave equal answers.
A tracer sees the `siginfo`, but confinement forbids tracing, and it would exclude the debugger. Repeating each crash until it recurs would let an engine that crashes at random pass.
