# 15 system calls differed from Linux without `unsupported`

**Found.** An independent test of the process host. It listed 13, and two more cases that crashed the simulator: a cycle of epoll instances, and
a `write` from a mapping beyond the end of its file.

**Cause.** Each was a case that its call did not model.

**Fix.** The host now has `TIME_WAIT`, the ranges of the keepalive options, `EBADF` for a sync with `O_PATH`, `MSG_PEEK` with `MSG_WAITALL`,
reads of 0 bytes, a second `shutdown`, the shutdown of a listener, Unix sockets that follow their file, `SO_PEERCRED`, `PR_SET_PDEATHSIG`, a
new offset for `/dev/fd/N`, and `/proc/PID`. The two crashing cases give `ELOOP` and `EFAULT`.

**Cost.** An access of the host to a private mapping of a disk file is no longer cached.

**Test.** One probe for each in tests/conformance/process/semantics, on Linux and in the host.

**Other options and limits.** Only an accepted connection that is closed before its peer's end has a `TIME_WAIT`. `/dev/fd/N` of a removed
file shares the offset. The death signal follows the parent process, not its thread.
