# The cost of the checks that were added after the release

## Problem

An execution may cost 15% more than in the released commit. With the `view` oracle, the second recovery stage and the new faults,
`quick` cost 39% more (62 s against 86 s for 20,000 seeds), and `release` 24% more over 40,000 seeds.

## Where it went

Sampled profiles of 3,000 `quick` and 250 `release` seeds, before the changes below, on a loaded machine:

| Cause | `quick` | `release` |
| --- | --- | --- |
| Events for each seed | 1,762 to 2,024, or 15% more | 60,957 to 62,183, or 2% more |
| The functions of the `view` oracle, as a share of the runner's samples | About 18% | About 12% |
| The kernel, which includes the second fork server's resets and both filters | 3.0% to 2.6% | 0.4% to 3.1% |
| `__seccomp_filter` alone | 0.2% | Below 0.1% |

The first guess had been the second fork server and the confinement filter. Neither is measurable. The kernel's time on `release` was
zeroing pages, probably for the log of reads, which held a whole `Reader` for each item.

## Changes

| Change | Reason |
| --- | --- |
| A read of an unchanged item shares the values of the previous one | Most items of a notebook do not change between two read steps. |
| A value that its process has shown, of the latest write, needs no expectation | Any other write that could be expected is earlier, and so excused. |
| A repeated read of such values is skipped whole | The same, for each item. |
| A body is compared with the inserted text instead of being parsed | `Atom::parse` had five times its former samples. It now has about 1.3 times. |
| A read is 16 bytes, and the reads of one notebook share their `Reader` | The zeroing of pages. |

They were not timed one by one. Together they took the oracle's functions from about 18% to about 10% of the samples of `quick`.

## Result

The goal is missed. `execution_cpu_seconds` on an idle 32-core AMD EPYC VM, three alternating runs each, with the median first:

| Campaign | Released | Now | Events for each seed |
| --- | --- | --- | --- |
| 20,000 `quick` seeds | 60.5 s (54.9-61.2) | 92.5 s (91.5-93.2), 53% more | 1,782 to 2,096 |
| 2,000 `release` seeds | 345 s (336-355) | 471 s (469-477), 36% more | 58,573 to 61,042 |

That is more than before these changes, because the same interval added bulk imports, long sessions, edge-case values, devices with
several processes, byte streams, the wipe of all clients and the check for leaked state. Their shares were not measured. Of the 53
points of `quick`, about 18 are events, about 15 are the oracle's own functions, and the rest is spread over the engine's reads for
the read steps, allocation and the event loop. No function has more than 6% of the samples.

Ending a recovery stage as soon as its clients agree would remove most of the added events. It was rejected, because a later timer
can still destroy data.

## Second profile

Samples of 3,000 `quick` and 160 `release` seeds, both versions at once on a loaded machine. Each figure is the growth of a group of
functions, in percent of all samples of the released commit. These are single runs, and the totals are below those of the idle VM.

| Functions | `quick` | `release` |
| --- | --- | --- |
| The simulator: event loop, network, storage and edits | 6.2 | 5.1 |
| Judging the reads (`oracle::view`) | 6.2 | 5.2 |
| Recording the reads and writes (`model::view`, `notebook::view`, `record_reads`) | 5.9 | 5.3 |
| Allocation and reallocation | 2.2 | 2.1 |
| The reference engine | 1.6 | 0.7 |
| `StallLog` and `has_run_for` | 1.1 | 1.4 |
| `Atom::parse` | 1.0 | 0.6 |
| Zeroing pages | 0.5 | 2.3 |
| All others, among them libc, collections and the rest of the kernel | 18.0 | 8.7 |
| Total | 42.7 | 31.4 |

The guess that a few seeds with imports or long sessions dominate `release` was wrong. The median rose from 50 to 81 ms and the mean
from 91 to 119 ms, but the maximum only from 785 to 827 ms.

The changes below were built together, and the machine had no instruction counter. So each is measured by the share of the functions
that it affects, in one simultaneous profile of both versions on 8,000 `quick` and 200 `release` seeds.

| Change | Functions | `quick` | `release` |
| --- | --- | --- | --- |
| The oracle indexes vectors instead of searching two trees for each read; `list_writes` tests the last write first; a `Write` is 16 bytes smaller | `oracle::view` | 4.5% to 3.9% | 5.0% to 4.0% |
| No search of the stalls if all of them together fit in the margin | `StallLog` | 1.0% to 0.8% | 1.4% to 1.0% |
| `hash_value` starts with a buffer of 512 bytes | Reallocation | 3.1% to 2.9% | 1.8% to 1.7% |
| `has_write` searches from the end | `read_register` | 0.14% to 0.10% | 0.35% to 0.25% |

That is about 1% of `quick` and 1.6% of `release`, and the goal is still missed. The mean CPU time cannot confirm it. In three
simultaneous runs it went from 2.4 ms (1.8-2.5) to 2.3 ms (2.0-2.5) on `quick`, and from 134 ms (134-137) to 134 ms (119-135) on
`release`. In the profiled runs it was 3% to 5% higher afterwards, as were the samples of the unchanged engine. The verdicts and
trace hashes of 1,000 `quick` seeds, 100 `release` seeds and 300 seeds each of two bugs are the same, as is the coverage of the first two.

The first version of the oracle's table had an entry for each process and each item of any notebook. It was dropped, because 10,000
clients and 100,000 items would need up to 4 GB. One codegen unit for `syncsim-core` was not measured.

Removing the `view` oracle's own functions entirely would still leave `quick` about 30% above the released commit.
