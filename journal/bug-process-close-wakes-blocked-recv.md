# `close` ended another thread's blocked call

**Found.** An independent test of the process host. A client whose watchdog calls `close` instead of `shutdown` hangs on Linux, and passed
30 of 30 seeds with half-open connections.

**Cause.** A blocked call held no reference to its description, and was executed again from the descriptor's number.

**Fix.** A thread holds each description that it has blocked on until its call ends. A transfer, `accept`, `connect` and `epoll_wait` also
keep the description of their first argument. `poll` and `select` look their numbers up again when they are woken, as on Linux.

**Cost.** One reference count for each description of a blocking call.

**Test.** The probes `close_during_read`, `close_during_accept` and `close_during_poll` of tests/conformance/process/semantics, on Linux and
in the host.

**Other options and limits.** A call that waits for a file lock, and the output of `splice`, still use the number.
