# Containing nondeterminism

## Problem

A leak that changes 1 execution in 20,000 yields failures that never replay. Comparing two executions shows
that there is one, but not where. So each source is either answered from the simulation or trapped on first use.

## Design

One policy function answers a system call. The libc overrides call it directly, and the seccomp filter's `SIGSYS`
handler calls it for whatever bypassed them. The level `reduced` is therefore the same code minus the filter, and
gives the same trace hash as `full`; the tests assert that for every neutralized leak.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does the harness allocate? | The server and the observer use glibc's heap; the engine's is empty at each start. | Resetting one heap: its state would depend on earlier tasks. |
| C allocations | `malloc` is overridden onto a second fixed heap. | Sharing Rust's heap: glibc's own allocations differ between versions and would move Rust's addresses. |
| When are `HashMap` keys drawn? | Before the first handler, from the seed. | On first use: the key would belong to whichever handler made the first map, and change while shrinking. |
| A blocked engine | With one thread, a futex wait without a timeout is a deadlock, so it is a result with a source line. | Waiting 30 s for a timeout, three times. |
| Orphans | The server polls its socket while a task runs; only the task uses `PR_SET_PDEATHSIG`. | That signal for the server too: it follows the spawning thread, so a worker's finished thread would kill it. |
| Backtraces | The task records addresses in the runner file; the executor resolves them, with cached tables. | Frames of shared libraries: they would make two hosts' results differ. |
| Stack overflow | Only frames that repeat are reported. | The whole backtrace: tracing moves the point at which the stack ends. |

## What failed

- `/dev/urandom` first returned a made-up descriptor. Debug builds of the standard library check a descriptor with
  `fcntl` before closing it, so they aborted at the level `reduced`. It is now a real one, open on `/dev/null`.
- A spawned process was trapped without a backtrace: glibc's `clone3` has no unwind tables at the system call.
  `posix_spawn` and `fork` are now overridden as well, like `pthread_create`.
- `leak=cycle_counter` did not diverge with containment off. It segfaulted every time instead, because
  `tick_counter::start` overwrites `rdx` without declaring it. The trap had hidden that.
- `leak=global_state` cannot diverge with containment off, as that level still forks. Its test reuses a process.
- The server forwarded a task's buffered output only if the task had ended by itself, so the trace of a hang was
  empty. Fixing that exposed a race: output written between a poll's timeout and the exit was never read.
- Traps can be false alarms. loro asks for the core count, which trapped 93% of its seeds, and chrono's local time
  looks for a time zone file. Both are now answered.

## Common crates

Each was called in a contained runner, in two time zones.

| Outcome | Crates |
| --- | --- |
| Equal values | chrono 0.4 (also `Local`), time 0.3, jiff 0.2 `Timestamp`, uuid 1 (v4, v7), ulid 1, rand 0.8 and 0.9, fastrand 2, ahash 0.8, hashbrown 0.15, dashmap 6, num_cpus 1, anyhow 1, a current-thread tokio runtime without I/O |
| Trapped at the caller's line | quanta 0.12 (cycle counter), jiff `Zoned` (time zone database) |
| `deadlock` at the caller's line | A parking_lot 0.12 mutex, locked twice |

Answering "no such file" for the whole time zone database would have let jiff run. But a lookup of a named zone
would then fail, and be blamed on the engine.

## Checks

- `leak=rare_uncontained`, 200,000 seeds of small.toml from 7,000,000: 21 seeds were `nondeterminism`, each with its
  window; 20 were expected. The deviating result was recorded first in 13 and second in 8. All 199,979 passes have
  the hash that the same seed has without the leak, and that campaign had no harness error.
- A failure with an altered hash (shrunk or original), a flipped bit in its build, another build under its name, or
  steps removed until it passes, gives exit status 3.
- An aarch64 runner under qemu-user, at the level `reduced`: the five neutralized leaks gave equal results in two
  executions, `thread` and `file_read` were trapped, and `cycle_counter` was found only by the second execution.
