# Eleven further system calls differed from Linux without `unsupported`

**Found by** an independent test of the hosts, which ran the same probes on Linux and in the process host.

| Call | Was | Now |
| --- | --- | --- |
| `setrlimit(RLIMIT_NOFILE)` | Stored only | Enforced before a call has any effect, so a refused `open` creates no file and a refused `accept` loses no connection |
| `PR_SET_PDEATHSIG` | Sent at the end of the parent's process | Also at the end of the thread that forked |
| `shutdown`, then `close` | No `TIME_WAIT` | The end that shut down first keeps its port |
| `getpeername` after a reset | Succeeded | `ENOTCONN` |
| `connect` to a full Unix backlog | Succeeded | Blocks, or gives `EAGAIN` |
| `listen` after `shutdown`, and `bind` of that port | Refused | Both work |
| `close` during another thread's `flock` | `EBADF` | The call keeps its description |
| `/proc/PID` of a zombie | Missing | Has `stat` |
| `btime`, and the parent and start time in `stat` | 0 | Agree with the device's clocks |

**Cause.** Each was a simplification that no earlier probe reached.

**Cost.** A rebuilt program that reads these values gets other trace hashes.

**Test.** Eight probes in tests/conformance/process/semantics, which run on both. The script of the find failed before the fix; the probes were first run with it.
