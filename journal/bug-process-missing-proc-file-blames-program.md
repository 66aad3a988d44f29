# A program that needed a file of `/proc` was blamed

**Found.** A Swift client. libdispatch reads `/proc/TID/stat` of its workers and traps if that is absent, which was an `engine_error`.

**Cause.** Only processes had a directory. And nothing recorded a lookup of any other file that Linux has and the host lacks.

**Fix.** Threads have `/proc/TID`, `/proc/PID/task/TID` and `/proc/thread-self`, with their real state. For the other files, a failure is `unsupported` if the lookup is the handler's
latest input, which means that the node has read from no disk file and no socket since, and one of these holds:

- The error names the path, and says that it was not found.
- The error names `ENOENT`, and no other path was missing since.
- The thread stopped at once, and nothing had been printed before the lookup.

**Other options.**

| Option | Why not |
| --- | --- |
| Every such lookup is `unsupported` | Rust, Go, Node and the JVM look for control groups in each start, and fall back. |
| Every later failure of the handler is `unsupported` | A recovery runs in the handler of the start, so its crashes would be hidden. |
| The rule for `ENOSYS`: the error names the errno | libdispatch prints nothing. And a program that warns of a missing file in each start, and then crashes on its torn log, has both texts. |

**Limits.** A program that fails in a later handler, or after further input, is still blamed, as it would be in a container without that file.

**Cost.** One test of a pointer for each system call.

**Tests.** `each_thread_has_its_directory_in_proc` and `failure_for_lack_of_a_file_of_sys_is_unsupported_and_other_failures_are_not` in `process_host.rs` of the conformance suite.
