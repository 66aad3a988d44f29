# Cheaper forks and starts in the process host

## Problem

After [the first attempt](process-host-speed.md), the real kernel still had 59% of a `quick` execution of examples/postgres and 43% of the
template's. The suspected loss against commit 823fabe was real for the template: 1.13 to 1.16 times in three runs with today's client, and 1.06 in one with
the client of 823fabe. For PostgreSQL it was 1.00 to 1.05. We did not bisect it. The profile had four costs that 823fabe lacks: the tracking of mapped stores, traps of `pause`,
16 traps instead of 4 before a call site is patched, and a seccomp filter for the `vsyscall` page that disabled the kernel's cache for all filters.

These are the costs of single operations on the loaded VM. Every change of a page table is slow, and copying is not.

| Operation | Microseconds |
| --- | --- |
| A new private page, with its release | 2.6 |
| A new shared page, with its release | 4.1 |
| A shared page that another process has | 1.6 by a store, 0.4 by `MADV_POPULATE_READ` |
| Clearing a mapped page | 0.1 |
| `mprotect` of one page | 3.6 |
| A trap through a signal | 3.2 |
| A process switch through a futex, an eventfd or a pipe | 4.1 to 4.8 |
| `xsavec` and `xrstor` | 0.19 |

## What was built

The versions of each row ran at the same time on one core, once, at a load average of 65 to 175: 6 `quick` seeds of PostgreSQL, and 30 or 40 of the template.
A figure is the CPU time without the change divided by that with it. Differences below 2% may be noise. Sharing a core evicts the caches, and
gave lower totals than alternating runs did.

| Change | PostgreSQL | Template |
| --- | --- | --- |
| A fork copies the parent's private pages into an idle process that has kept the same executable's mappings. `/proc/self/pagemap` says which pages those are. | 1.52 | 1.10 |
| A program's later starts fork a template that the dynamic loader has prepared | 1.09 | 1.08 |
| The first pages of the shared heap belong to the runner, and outlast a task | 1.02 | 1.04 |
| The `vsyscall` filter tests the call's number first | 1.02 | 1.02 |
| Only the SSE registers are saved, unless `xgetbv` reports others as used | 1.02 | 1.02 |
| No `call` or `ret` between the scheduler and the guest, and fewer `statx` calls on the build | 1.06 with a 100 ms timer | 1.02 |
| Trap counts for each file instead of each process, and tables without B-trees; measured only together | | 1.11 |

The first version of the fork kept mappings only for children of one parent. It gained 1.34, because PostgreSQL restarts about seven times in a seed and each
new postmaster's children mapped 45 libraries again. Mappings are now matched by their arguments, and a version number says whether read-only content can differ.

A template is taken when the loader protects its own relocated data, before any constructor. A later point would save an interpreter's start, which is why
the Python and Node engines gain only 4%. But programs read their entropy early, and nodes must not share it. A start from a template skips as many
scheduler steps as the loader took. The template, Go, Python and Node kept their trace hashes through all of these changes.

The fast path for registers first left the header of the saved state inconsistent, so a later `xrstor` faulted. No `quick` seed showed that; Node and the new
test of the registers did.

TaskChampion, on which nothing had been tuned, then took 1.15 times as long as on 823fabe. The check for a [spinning thread](spinning-threads.md) single-stepped
1,024 instructions of every key derivation. Three checks in four now end after 64, which cut the kernel's share from 13% to 4%. So TaskChampion is no longer an untuned engine.

## What failed

| Design | Result |
| --- | --- |
| Huge pages for the heap of `brk` | 0.99 to 1.02 on `quick` and 1.02 to 1.04 on `release`, for a quarter more memory. The huge faults were 1% of one profile and 8% of another. Removed. |
| Patching every call site of a libc at its first trap | 0.99 and 1.01. The copied pages cost what the traps had. |
| Leaving a signal handler without `sigreturn` | 1.00 and 0.99, although that call was 1.7% of the first profile |
| `SCHED_BATCH` | 1.0 instead of 1.35 switches for each migration, but 1.00 to 1.02 in time |
| Protecting an unchanged mapped page after 96 comparisons instead of 32 | 1.00 and 0.99 |
| Compiling a Cargo project with full LTO and one codegen unit | 1.06 for the template on both presets. It overrides the user's profile and slows each rebuild. Not adopted. |

Keeping processes and templates between executions was not built. We estimate 12% of the template's `quick`, and the second execution would no longer begin
in new processes.

## What remains

These are CPU seconds of one execution from `scripts/benchmark-process-host`, alternating on four cores of a VM at a load average of 70 to 120: the median and range of three runs.
The `release` rows have two runs, from before the change of the spin check. Three of their PostgreSQL seeds end at the event that 823fabe reached in 12 s. Two others have
1.6 and 2.7 times as many events as on 823fabe, for a reason that we did not look for.

| Engine and scenario | Seeds | 823fabe | Now | Gain | Outside the guests | Floor |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL, `quick` | 32 | 1.30 (1.11-1.35) | 0.69 (0.63-0.70) | 1.9 | 66% | 0.24 |
| Template, `quick` | 32 | 0.154 (0.149-0.184) | 0.110 (0.099-0.126) | 1.4 | 61% | 0.042 |
| PostgreSQL, `release` | 8 | 9.0 (8.8-9.2) | 7.1 (6.7-7.6) | 1.3 | 30% | 4.9 |
| Template, `release` | 8 | 5.3 (5.0-5.8) | 4.9 (4.9-4.9) | 1.1 | 32% | 3.3 |
| TaskChampion, `quick` | 4 | 3.6 (3.6-3.8) | 3.8 (3.6-3.9) | 0.9 | 6% | 3.6 |
| One client and one edit on PostgreSQL, with a 100 ms timer in both API instances | 8 | 1.00 (0.98-1.04) | 0.71 (0.67-0.82) | 1.4 | 83% | 0.12 |

The floor is the guests' own instructions in a profile of the final code, on 2 to 32 other seeds. Every goal is **missed**. A quarter of 823fabe on `release` is below the
floor, and so is a fifth of the template's `quick`. A fifth of PostgreSQL's would leave 0.02 s for the simulator and the kernel. The largest remaining parts of `quick` are page faults, process switches and `mprotect`.

The timer's execution has 85,000 events, which alternate between the two instances. Their process switches alone take a third of the time. A
goal of 0.3 s would need a shorter settlement and recovery, or several guests in one address space.
