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
