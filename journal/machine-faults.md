# Keeping a machine's faults out of results

## Problem

Three faults of a worker became results, and a wrong result revises every campaign with the same input:

- A cleaner deleted an extracted library. The engine then failed to load it, which is an `engine_error`.
- Under `ulimit -v` of 8 GB, V8 could not reserve a wasm memory, and the engine failed with "Out of memory".
- Guests of the process host were stopped for longer than the handler timeout. The host took that for a spin loop and
  reported `unsupported`, which differs from the other execution's pass.

## Files

| Option | Verdict |
| --- | --- |
| Sealed `memfd` files, or a private tmpfs | Nothing can alter them, but a 2 GiB build would take half of a 4 GiB machine. A tmpfs also needs a mount namespace, which containers often refuse. |
| Open descriptors of unlinked files | Node and Python open their files by path. |
| Another directory, or read-only permissions | Neither stops a privileged cleaner. |
| Hashing the files after each execution | The cost grows with the build's size. |
| Comparing each file's metadata after each execution | Chosen. The cost grows only with the number of files. |

These were judged on paper, and none was timed. For a tree of 16 or more entries, inotify says whether the comparison is needed. It
does not decide by itself, because a user's instances are limited, and because a descriptor that another thread's fork inherited
can cause a late `IN_CLOSE_WRITE` for an intact file. Checking only before an execution would miss a deletion during it.

A write within one tick of the extraction could leave both timestamps equal, so files get a modification time in the past.

Changes that bypass the file system, such as a failing disk, are not detected.
[discarding-results.md](discarding-results.md) describes the remedy.

## Limits

Recognizing "out of memory" in an engine's error would work for one runtime, and an engine may catch the error and continue with
another trace. So limits are checked before the runner starts. No finite address space is safe for an unknown runtime, and builds
with child processes require none. This refuses some set-ups that used to work, such as a small Python engine under `ulimit -v`.
Linked engines keep their exact requirement. `ulimit -u` and `pids.max` count other processes too, so they are tested by starting threads.

A worker used to turn any rejected input into the result `invalid_plan`. A runtime that no longer starts is rejected in the same way, so
a new runner must now pass its self-test and reject the input again.

## Stalls

Reporting a spin loop as `unsupported` only after a CPU timeout would have fixed stopped guests. But a long computation exceeds that timeout on a
slow machine and not on a fast one, which is a mismatch again. So it is always a failed attempt, and a real spin loop ends as
`handler_timeout` with the same explanation. The executor makes this conversion, so it also applies to saved builds.

That left two stalls giving the verdict `handler_timeout`. A handler that sleeps forever and one that is stopped both use no CPU time,
and only the state of their threads differs.

| Option | Verdict |
| --- | --- |
| The runner's watchdog reads the states | Confinement hides `/proc` from it, and saved builds would keep the fault. |
| The executor stops the runner's server during a stall, so that its clock stands still | The execution would survive. But a server that is stopped when its worker is killed may never end, and a guest that stays stopped would hold its slot forever. |
| The executor samples the states, and reports a timeout during a stall as a kill | Chosen. A kill is retried on up to 32 machines before it can decide a verdict. |

A sample is a stall only below a twelfth of a core. With more, every handler within the limit on CPU time returns in its second attempt.
The first choice was a sixth, and a real endless loop was then reported as a stall on a machine with five times as many runnable threads as cores.

## Runtimes

A runtime's program was watched, but not its libraries. Restarting the runner after a change is not enough: the self-test loads few
modules, so a deleted module that the engine imports later would still be an `engine_error`. Refusing the runtime after any change would
take a whole fleet down with each unattended upgrade of libc. Package managers replace a file by renaming, and a cleaner or a full disk
deletes or truncates it. So a replaced file leads to a new self-test, and a missing or overwritten one to a refusal.
