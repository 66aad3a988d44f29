# A stopped runner held a shrink task forever

**Found.** An independent test of the workers. After SIGSTOP to the processes below a worker, its campaign had not ended 130 s later.

**Cause.** The fork server enforces all timeouts, and nothing timed the server.

**Fix.** The executor's monitor kills a server that is stopped, or in uninterruptible sleep without progress, for a handler's wall time,
within 6 to 60 s. The task then runs on a new runner. The monitor counts samples, so a pause of the whole machine adds nothing.

**Cost.** None in an undisturbed run.

**Test.** `process_tree::killed_or_stopped_fork_server_*` in the conformance suite.

**Other options and limits.** A timeout on the socket would also end a trace whose reader is slow. A process in a sleep that SIGKILL does
not end, as on a hung local disk, still holds its lease.

**Not fixed** for that sleep: [workers_unkillable_runner_holds_lease](../tests/known-issues/bugs/workers_unkillable_runner_holds_lease) holds the killed runner in a tracer's exit stop.
