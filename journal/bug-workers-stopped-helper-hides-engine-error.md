# A script that terminates another process hides an engine's error

**Found by** an independent test of the hosts' fixes. The script killed a background process and waited for it after the engine had exited with 1. 5 of 6 seeds got `attempts_exhausted` and no failure file. Release 0.2.0 gives `engine_error`.

**Cause.** [The detection of kills behind a script](bug-workers-killed-engine-behind-script.md) takes any `Terminated` line at the end of stderr for a kill of the engine.

**Tried.** Counting `Terminated` only with status 0 cures this case, but makes a SIGTERM behind `engine || exit 1` an `engine_error`. That lets a machine fault
become a verdict, which is worse, so it was undone. Status and stderr are equal in both cases, so the runner has to learn which process got the signal.

**Fix.** After `configure`, the runner opens a pidfd for each process that can read a pipe, and keeps those whose `rchar` grows by the length of each of the first 16
requests. When the child exits, `PIDFD_GET_INFO` gives their statuses. If they agree, they decide. That also finds a kill that a launcher hides.

An independent test of this fix found that it missed an engine behind a relay in Node, whose pipes are socket pairs. Sockets count too.

**Other options.** The order of the exits alone cannot tell a launcher whose engine was killed from an engine that terminates a subprocess in `finally`. A socket with
`SO_PASSCRED` names the writer exactly, but a runtime treats a socket unlike a pipe, and `/dev/stdout` cannot be opened on one.

**Cost.** Confinement admits `pidfd_open` and that one request; `pidfd_send_signal` and `pidfd_getfd` stay refused. Before Linux 6.15, and for a pipeline whose stages
end differently, the launcher's status and stderr still decide.

**Test.** `process_tree::end_of_the_process_that_answers_*` in the conformance suite. The expected-failure tests of both cases failed before the fix and pass with it.
