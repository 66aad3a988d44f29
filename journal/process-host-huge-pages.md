# Huge pages for the process host's heap

## Problem

The simulator continues in another guest's process at most events, so it keeps missing the TLB on its shared heap. An earlier entry rejected huge pages, because shared
memory gets them only if the administrator allows that. That is true of `MADV_HUGEPAGE`, but `MADV_COLLAPSE` of Linux 6.1 works with `shmem_enabled=never`.

## Options

| Option | Outcome |
| --- | --- |
| Collapse the reused 64 MiB when the fork server starts | The prototype, which gained 1.1 times. That server also runs TypeScript and stdio builds, and each would commit 64 MiB. |
| Collapse in each task, as the heap grows | Not measured. The advice drains the page lists of every core, and the pages outlive the task anyway. |
| **Collapse each 2 MiB once for a server, when a task first reaches it** | Chosen. A counter in shared memory has the mark, so memory grows with use. |
| The runner's code in huge pages too | It gained nothing more in the prototype. |

The heap beyond the reused 64 MiB keeps small pages. If the advice fails, all pages stay small.

## Measurements

`replay` of examples/postgres, `release` seeds 9000, 9002, 9501 and 9502, each pinned to two cores of a quiet machine of 32. The figures are the sums of the four wall times, in
alternating runs of optimized builds.

| | Run 1 | 2 | 3 | 4 | Median |
| --- | --- | --- | --- | --- | --- |
| Before | 60.3 s | 51.2 s | 40.1 s | 46.7 s | 48.9 s |
| After | 55.1 s | 35.3 s | 42.2 s | 35.9 s | 39.0 s |

The medians differ by 1.25 times, but single rounds by 0.95 to 1.45, so the gain is less certain than the prototype's 1.1. One seed of the Go service, in an unoptimized build on a loaded machine, showed none.

That benchmark cannot compare trace hashes: each side ran `initdb`, which makes another database cluster and so another build. The hashes were equal before and after in 6 seeds each of the Go and
Python services under `power_loss.toml`.
