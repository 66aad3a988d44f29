# A canceled lease left an engine behind a script running

**Found.** An independent test of the workers. After `campaign cancel`, a looping engine kept a core busy, also after its worker had exited.

**Cause.** The executor killed the fork server before that could kill the task's process group. `PR_SET_PDEATHSIG` reaches no grandchild.

**Fix.** A runner with child processes leads a session, which confinement lets no descendant leave. Whenever the executor stops a runner, it
kills that session's members. The server does the same after a task that left a process outside its group, as `timeout` does.

**Cost.** Such a runner is a scheduling autogroup of its own, as it already was on kernels before 6.12.

**Test.** `process_tree::killed_or_stopped_fork_server_*` and `process_tree::loop_behind_a_script_*` in the conformance suite.

**Other options and limits.** Waiting for the server to clean up would not cover a server that is killed or stopped. If the executor and the
server are killed at once, nothing is left to do it.
