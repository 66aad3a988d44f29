# A stopped runner held a shrink task forever

**Found.** An independent test of the workers. After SIGSTOP to the processes below a worker, its campaign had not ended 130 s later.

**Cause.** The fork server enforces all timeouts, and nothing timed the server.

**Fix.** The executor's monitor kills a server that is stopped, or in uninterruptible sleep without progress, for a handler's wall time,
within 6 to 60 s. The task then runs on a new runner. The monitor counts samples, so a pause of the whole machine adds nothing.

**Cost.** None in an undisturbed run.

**Test.** `process_tree::killed_or_stopped_fork_server_*` in the conformance suite.

**Other options and limits.** A timeout on the socket would also end a trace whose reader is slow.

**A server that SIGKILL does not end,** as on a hung disk, kept its socket open, and the executor then waited to reap it. The monitor now shuts the socket down, and a thread
reaps the server, for which the executor waits 10 s. `process_tree::fork_server_that_cannot_be_killed_*` holds the server in a tracer's exit stop. An expected-failure
test of the same kind failed before the fix.

Our first version hung in the new test: the monitor took the CPU time of the server's task, which polls its child, for progress. Now only the server's own counts.
