# Fidelity of the process host

## Problem

The same probes gave other results on Linux and in the host: clocks across a suspension or a jump, `flock` of a directory, lock
deadlocks, robust mutexes, file times, private mappings and the order of `readdir`. Each caused a hang or a wrong pass. Debian's
`redis-server` and nginx's workers did not start. Debian's nettle, OpenSSL and GnuTLS have 1, 3 and 3 `cpuid` or `rdtsc`
instructions outside their unwind tables, which saw the real processor.

## Decisions

The other options were rejected on paper.

| Subject | Chosen | Rejected |
| --- | --- | --- |
| Clocks | A deadline names its clock, and is converted again in each handler. The core reports the suspended time, and a jump to a process that has asked. | Stopping the core's monotonic clock, which released engines were promised to advance. Polling for jumps, which adds events to idle nodes. |
| Modes, times and link targets | An opaque record on the core's inode, so they follow restarts, backups and other processes of the device. | A table in the node, which a crash loses. A link's target as file content, which a power loss could empty, unlike ext4's. |
| `flock` of what is no disk file | One byte of the disk's root directory, by inode number. | A handle for each directory, which the build's files lack. |
| Deadlocks | A waiting thread owns a record of its request and of its process's locks, and all nodes see it weakly. | A graph for each node, which misses two tabs. |
| `readdir` | A hash, salted for each start. | Reverse or creation order, on which a program could also rely by accident. |
| Private mappings | A real private mapping of the file's shared pages, so the kernel copies on write. | Copying each `pwrite` into the mappings, which needs to know the written pages. |
| Code without unwind tables | A linear sweep from each symbol and each end of a function. A run counts as code up to its last `ret` or `jmp` if it begins there, or has 96 plausible instructions. | Patching every match, which corrupts tables in `.text`. Recursive descent, which misses function pointers in stripped files. |

The last is a heuristic: a short stripped function between two tables stays unpatched.

## What went wrong

- The differential test differed in 2 of 400 sequences after directories got attributes: `fstat` of a removed directory described
  the file that had taken its path.
- Allowing every exclusive lock on a directory broke the core's own comparison with Linux, where `fcntl` gives `EBADF`. Only the
  ranges that `fcntl` cannot name now allow it.
- CPython's `test_communicate_pipe_buf` timed out. A pipe that a write had filled exactly still polled as writable. Neither the
  probes nor the differential test had found that.
- The suite also showed that the disk's limit of 1 GiB a file was reported as `EFBIG`, and an automatic Unix socket name as
  `EINVAL`. Both are now `unsupported`.
- `test_os` could not be imported, because only the calls that read extended attributes had an errno.

## Left as it is

A child that computes until its parent kills it is a hang, because computing takes no virtual time.

## Further runtimes

The JVM, Erlang and Bun needed only their files, the socket options, and memory reservations that do not count. MariaDB reserves 8 TiB, so a
guest now has 16 TiB of addresses instead of 4. It then lost an acknowledged commit, and the fault was ours: all files had one device
number, and MariaDB maps a log on the device of `/dev/shm` and never syncs it. A fixed answer is harmless only if no program branches on it.

nginx, FastAPI on PostgreSQL and the JDK's HTTP server needed only their files. ASP.NET, and servers that an independent attempt connected
from the manual, needed more than that and [loops without a system call](spinning-threads.md):

| Symptom | Cause | Decision |
| --- | --- | --- |
| One seed of nginx ran for over 15 minutes. | Its access log grew with each poll, and the leak check went on for days. | The default logs are links to the output, as in its container image. |
| ASP.NET watches its configuration. | No `inotify`. | Real events. A descriptor that is never ready would have sufficed here, but would stall an engine that waits for a file. |
| .NET found no ICU. | We first suspected the build. In fact .NET had reserved the rest of the area for libraries. | Further libraries go to the general area, where their call sites are not patched. |
| etcd, built with Go 1.13, logged the real time. | Syscall user dispatch does not see the `vsyscall` page. | A seccomp filter in each guest's process. A vDSO would not help executables with fixed addresses. |
| MongoDB aborted. | TCMalloc needs addresses with bit 44, and guests had 16 TiB. | 32 TiB. An unlimited stack puts the runner's libraries there, so the executor lowers that limit. |
| MongoDB then exited. | It has no fallback for `getifaddrs`, although we had assumed that callers of netlink have one. | The two dumps of `NETLINK_ROUTE`. Other requests were at first `unsupported`, which stopped etcd; they now get an errno. |
| Apache refused its torn PID file. | `/run` survived a power loss. | The directories that Linux keeps in memory are emptied at a start. |

Each run used to reveal one refused call. A refused call now fails as on an older kernel, and the execution goes on, although it can only
end as `unsupported`.
