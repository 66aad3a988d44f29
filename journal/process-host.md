# The process host

## Problem

Of seven published stacks, none ran unmodified on the linked or stdio hosts. A real backend is an executable with threads,
sockets and files. To run it, every system call must be answered from the simulated world, and a file call must not cost a
process switch, because SQLite makes dozens for one commit.

## Where the emulated kernel runs

| Option | Outcome |
| --- | --- |
| In the runner, with a thin stub in each guest | Two process switches for each call, and no access to the guest's memory: confinement denies `process_vm_readv` and `/proc/PID/mem`. |
| In a freestanding loader inside each guest | Needs a second, `no_std` program that a build script compiles, a cache of the disk in each guest, and a protocol for state that forked processes share. |
| All guests in the runner's address space | No switch at all, but Go, Node and Debian's Python are not position-independent, so two of them collide, and `fork` is impossible. |
| Guests are forks of the task, whose stack, heap and statics are shared | Chosen. |

The first three were rejected on paper. In the fourth, the simulator is one thread of control that migrates: a process saves
the shared stack pointer, wakes the next and sleeps on a private stack. The kernel is ordinary Rust with `BTreeMap` and the
core's `Context`, reads the guest's memory directly, and costs one switch an event, or none if two events are for one node.
`fork` is a real fork, and pipes, futexes and signals between processes need nothing special, because all kernel state is in
one heap. PostgreSQL started once six `prctl` queries had been added.

The price: a wild write of a guest could reach the simulator, although its addresses are 80 TiB away; nothing may spawn a
child after the memory is shared; and beside a stdio host, whose state is private, each handler returns to the task's process.

A blocking call has no stack of its own. It returns `Blocked`, and is executed again when its thread is woken.

## Trapping

Syscall user dispatch is one `prctl`. A seccomp filter would be compiled for each guest, or be inherited by every child and
defeat the kernel's cache for the confinement's filters. gVisor lacks the dispatch, and is refused. A site that has trapped 4
times is patched into a jump.

`ARCH_SET_CPUID` exists only on some processors, and `PR_SET_TSC` costs at each switch unless all processes have it. So
`syncsim build` replaces `cpuid` and `rdtsc` by `int`. A linear sweep of `.text` would also hit the tables that OpenSSL keeps
there, so only ranges with call frame information are decoded, and all of `.text` for Go.

The vector registers of an interrupted thread stay in the simulator. Their `xsavec` image depends on the real processor, and on
the guest's stack it would differ between machines.

## What went wrong

- The differential test (400 sequences of 150 calls) first differed in 69 sequences. The causes: a mapping or a record lock of
  a file without a name, for which the core got `reopen_handle`; `rename` checks both parents before the source; and closing a
  TCP socket with unread data sends no reset once both ends have shut down.
- PostgreSQL hung in `fork` in 1 of 7 seeds. A killed process was still queued on the futex of its slot, which a new process had
  got, and took the one wake-up. All waiters are now woken. The first guess was starvation on a loaded machine.
- Only the task's process can reap, and it did so only at a start, so PostgreSQL's autovacuum left a zombie a minute.
- The sum of the guests' `ru_maxrss` counted shared libraries once for each process: 948 MiB for PostgreSQL. The peak is now the
  sum of their private pages.
- `SCHED_BATCH` was to save a switch for each wake-up. It gave 3.3 and 2.7 s of CPU time, against 2.8 and 2.8 s without, and was
  removed.

## Measurements

All are CPU times with an optimized runner, on a 32-core AMD VM whose load average was 100 to 200. `tools/process-benchmark` is a
relay on multi-threaded tokio, and its own time is included. A figure is the difference between two values of
`--engine-option heartbeat_seconds`, or between 2 and 200 clients.

| | Target | Measured |
| --- | --- | --- |
| An event, 2 clients | | 9.7 µs |
| An event, 200 clients | 12 µs | 61 µs |
| A client's start and end, with its 12 events | 2 ms | 4.3 ms |
| A client's private memory, the program's included | 1 MiB | 0.76 MiB |

200 clients and 5,000 edits pass under a memory limit of 3 GiB: 1.2 million events in 202 s.

The profile with 200 clients is flat: 43% in the kernel, 35% in the runner, 20% in the guest. The hottest single place is the
return from the futex. The likely cause is that each event begins with an empty TLB and cold caches, which the shared heap's
4 KiB pages make worse; that was not confirmed with counters. An idle machine, huge pages for the shared heap and a comparison
with Shadow remain to be tried.

| Campaign | Result, with every seed executed twice |
| --- | --- |
| The template, Go and Python on the template's scenario | 200 seeds each pass |
| Node on the same | 60 seeds pass |
| The template with tabs and error responses, `quick` | 40 seeds pass |
| The template, 200 crashes a seed | 100 seeds with 14,146 crashes pass. In one plan, 162 of 198 crashes were power losses. |
| PostgreSQL 15 with two API instances | 100 seeds pass, at 1.2 s an execution |
| TaskChampion 3.1, `quick` | 1 of 132 seeds fails. With an upgrade from 3.0, 49 pass. |
| Y-Sweet without crashes of the backend | 11 seeds pass |

No two executions differed. All ran on one machine, so equality across processors rests on the fixed `cpuid` alone.

Shrinking TaskChampion's failing seed, of about 360 steps, was stopped unfinished after 33 minutes on the loaded machine. Each
candidate pays for PBKDF2 at every start of a client, and the race needs two syncs within about 20 ms. A plan of 6 steps was
written by hand instead. 70 seeds of two scenarios with dense conflicts did not find the defect.
