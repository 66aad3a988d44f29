# Reusing the process of an execution

## Problem

With 32 executions of small.toml at once, 54% of the CPU time was the kernel's, for forks, page faults and exits. That left
190 seeds a second a core, against a goal of 400. For full_scale.toml, zeroing new pages took 3% to 18%; it seems highest where
the host takes freed pages back. farm-overhead.md had rejected reuse, because a seed must not depend on the seeds before it.

## Options

| Option | Why not, or why |
| --- | --- |
| A cheaper fork | fork-server-cost.md had exhausted it. |
| A heap in shared memory that survives the fork | It would have no huge pages, which gain 17-23%, and the fork would remain. |
| Reuse, and trust the engine to keep no state | Hash keys, `rand` and SQLite all keep some. A failure would then not replay. |
| **Reuse, and reset all state** | Chosen. |

The objection to a snapshot had been that it must undo whatever a segfaulting engine did. It need not: the process is discarded
after anything but a normal end, and the task runs again in a fork, whose result counts. The same rule covers the state that a
snapshot cannot restore. A second seccomp filter traps every call that changes the process, and the system's heap is read-only,
so such an engine ends the process and gets a fork. No list of well-behaved engines is needed.

- The snapshot is every writable mapping that `/proc/self/maps` shows at the start. The ELF segments would have missed the thread's
  control block, which holds `pthread_setspecific` values.
- A heap is zeroed as it grows into used memory, not after the task, so the engine's first write finds the line in the cache.
- After a discarded task, 1, 4, 16 and up to 1,024 tasks get forks. An engine that always crashes so runs few tasks twice.

## Gain

`01a7436` against `d5402ae`, alternately on an idle 32-core AMD EPYC VM: the median of three runs and their range. The second commit
also has 5% fewer instructions in the simulator.

| Measure | Before | After |
| --- | --- | --- |
| small.toml on 32 cores, seeds a second a core | 190 (175-193) | 429 (427-443) |
| small.toml on one core | 400 (393-408) | 607 (605-625) |
| Kernel share of small.toml on 32 cores | 54% | 10% |
| Kernel share of full_scale.toml on 32 cores | 3-6% | 1% |

By itself, under other load, reuse took an execution of small.toml from 1.32 to 0.80 ms, and one of full_scale.toml to 0.95-0.97 of its time.

## What was wrong at first

- The profile then showed 4% in `cpuid`, which a VM emulates: the standard library's feature cache was reset with the other statics.
  The server now fills it.
- An independent review found that a raw `getpid` gave both executions of a seed the same value, which hid that leak from the second
  execution. The filter now traps it.
- It also found that zeroing made a reserved, untouched block of 200 MiB resident. Blocks of 8 MiB or more are now unmapped instead.
- It disabled 17 reset steps and checks in turn. Three failed no test, and have one now.
- The first limits, 2 s and 256 MiB, excluded yrs on full_scale.toml, where zeroing was 5% to 19% of the time. With 10 s and no limit
  on the size it is 2%. A process is discarded when it holds 128 MiB more than its latest task used, and exits after a minute without one.
