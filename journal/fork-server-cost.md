# The fixed cost of an execution

## Problem

Every execution needs a process that has run no engine code, and small.toml should take about 1 ms in all.
The first version took 1.8 ms, and `perf` put 44% of that in the kernel: 13% in `clone` (3% of it `perf`'s own),
9% in the first huge page, 9% in other page faults and 4% in waking other cores. A task and its server took about
75 page faults, 35 of them for code, because `fork` does not copy the page tables of file mappings.

## Decided before measuring

- **The seccomp filter is installed once, in the server.** The price is that it must allow the server's calls.
  They are told apart by their arguments: `clone` with exactly `SIGCHLD`, `kill` with `SIGKILL`, `clock_gettime`
  on a process's CPU clock, `sched_getaffinity` with a process ID. A secret value in an unused argument register
  was the first idea; it would have stayed in that register in the child.
- **The top of the stack and the start of the heap share one huge page.** The C heap starts 256 KiB below a huge
  page, since most Rust engines put only a few bytes there.
- **Output goes through a ring in shared memory**, so a pass writes to no pipe and a segfault loses no record.

## Options

Median CPU time of one execution in microseconds, server included, with the range. Variants ran alternately, 21
times (9 for full_scale.toml), with the `execution_cost` example on a 32-core AMD EPYC VM at a load average of 60
to 77. That load widens the ranges, so only differences that show in the minimum too are believed. "1 edit" has
two clients and 374 events.

| Variant | 1 edit | small.toml | full_scale.toml |
| --- | --- | --- | --- |
| Huge pages and size classes | 882 (525-1,787) | 1,567 (1,143-2,057) | |
| The same, with shared code page tables | 799 (602-1,307) | 1,493 (1,111-1,966) | 335,000 (256,000-430,000) |
| The same, started on the server's core (**chosen**) | 522 (444-741) | 1,332 (1,004-1,775) | |
| Both additions | 559 (477-936) | 1,267 (1,017-1,563) | 283,000 (252,000-406,000) |
| Both, without huge pages | 624 (468-825) | 1,409 (1,109-1,898) | 369,000 (302,000-453,000) |
| Both, with dlmalloc for small blocks too | 652 (495-825) | 1,281 (1,120-1,921) | 326,000 (261,000-377,000) |
| Both, with glibc's heap (`--containment off`) | 618 (479-774) | 1,430 (1,122-2,556) | 359,000 (329,000-435,000) |

- **Starting on the server's core** is the one clear gain for short executions: 12-15% of small.toml, and under
  this load its wall time fell from 2,317 to 1,505. The task restores its affinity at once, so a long one can move.
- **Shared code page tables were a wrong guess.** Writing to one page of a file mapping makes `fork` copy all its
  page tables, which should have removed the 35 faults. Copying and later unmapping 1.6 MB more cost about as
  much: the minima are 444 against 477, and 1,004 against 1,017. It also needs code pages to be writable for a
  moment. It is removed; commit 15da554 has it.
- **Huge pages** gain 17-23% on full_scale.toml, for 15% more memory (80 MB against 69), and do not cost small
  executions anything although 2 MiB are zeroed.
- **Size classes** in front of dlmalloc gain 4-13% on full_scale.toml, which is within the noise of these runs.
- The final message is encoded on the engine's heap, because the system's heap cost a task 7 copy-on-write faults.
  By itself that was 2,192 against 2,304 in an earlier, noisier run.

So full containment costs nothing against none: it is faster, through its heap.

## What is left

About 0.4 ms of small.toml's 1.0-1.3 ms is the process. The server takes about 25 write faults a task while it
generates the plan. Generating it in the task would avoid them, but then the engine's heap must be reset
afterwards, and its garbage would differ between `run` and `replay`. Restoring a snapshot instead of forking would
remove most of the rest, but it must undo whatever a segfaulting engine did to its address space. Neither was built then;
process-reuse.md has the second.
