# Cheaper shrinks of hard failures, and no coarse depth

## Problem

A night allows a failure 3 W without the gate and about 1 W for its shrink with it, where **W** is one execution of a whole plan. With [windows](window-shrinking.md) a shrink cost
about 2 W, and `ShrinkDepth::Coarse` half of that. Too few failures had been shrunk to show that 99.9% end with at most 36 steps.

## Method

The reference engine ran in the shrinker's process, on `release`. Each seed has two to four random bugs, except the rare ones and four whose livelocks or statuses
decide every seed. An execution costs its events, 700 for a fork and 2 for each step, so no figure depends on the machine's load. W is 95,272, the mean of 1,200 other seeds without livelocks.
The changes were chosen on 4,000 seeds from 7100000. Of their 3,346 failures, the 931 without a failing fixed window had 74% of the cost. The table has 919 of those; the others have over a million events.

| Each row is the second plus one change | Mean W | p99 | Candidates | Mean steps | Decision |
| --- | --- | --- | --- | --- | --- |
| Before | 5.65 | 48 | 239 | 4.99 | |
| The changes for [prediction](spreading-searches.md), among them fewer near misses | 5.25 | 46 | 240 | 4.93 | Kept |
| Half of the random windows omit a third of the fault kinds | 4.64 | 42 | 223 | 4.91 | Kept |
| 64 samples before the volume stage | 4.74 | 39 | 208 | 4.98 | Kept |
| Merge only the edits of a client with an eighth of the steps | 5.15 | 46 | 239 | 4.87 | Kept; one search had spent 393 candidates there |
| Enlarge two single edits instead of eight | 5.27 | 40 | 231 | 4.93 | No gain |
| Fewer truncations of a large plan | 5.30 | 41 | 246 | 4.94 | No gain, although failed truncations stood out in the logs |
| All five | 3.85 | 36 | 197 | 5.00 | |

The logs showed why a failure is hard: in many such searches, over 70% of the rejected candidates fail with *another* kind. A second bug gets there first, and omitting
fault kinds removes its trigger. A few seeds move each mean by some percent, so the last three rows are within the noise.

## New seeds

4,108 failures of 5,000 seeds from 9100000, run once after the choice:

| | W: mean / median / p90 / p99 | W until 36 steps | Steps: median / p99 | Above 36 steps | Groups |
| --- | --- | --- | --- | --- | --- |
| Before | 1.93 / 0.67 / 3.5 / 21.5 | 1.07 | 3 / 12 | 2 | 668 |
| Now | 1.70 / 0.67 / 3.2 / 13.9 | 0.87 | 3 / 12 | 2 | 665 |

So 99.95% have at most 36 steps, as they had before; two of 4,108 are compatible with a true share of up to 0.18%. Seed 4000006 of the earlier mixture went from 85 steps and 166 W to 8 and 75 W. No change aimed at it.
`scripts/benchmark-problems` was not run again.

Still large:

| Seed | Bugs | Steps |
| --- | --- | --- |
| 9101796 | `compaction_deletes_snapshot`, `grant_skips_backfill`, `read_only_drops_downloads`, `snapshot_omits_gap` | 1,029 |
| 9100741 | `duplicate_applied`, `pending_update_stuck`, `refused_edit_overtaken`, `snapshot_omits_gap` | 69 |
| 8000622, found in another campaign | `backend_ack_before_write`, `compaction_deletes_snapshot`, `read_error_overwrites`, with `protocol_change=longer_backoff` | 2,417, after 404 W |

Such a search uses its whole budget, mostly on samples. A smaller budget would shorten a night's tail, but samples have succeeded after 60 W, so it stayed.

## The coarse depth

| Option | Cost | Verdict |
| --- | --- | --- |
| Coarse for known failures, fine for the others | It saves 0.8 W of the reference engine | Deleted. The gate decides what is known after the shrink, so a seed would need a third durable step, and its plan would depend on a gate's inputs. It does not shorten the tail, which is before 36 steps. |
| Fine for all | 1.7 W | Chosen. It is within the budget without the gate, and **misses** the 1 W with it on the reference engine. |

On TinyBase the fine depth is cheap, although each candidate starts a runtime. Five `release` failures from seed 9201 took 33 to 213 candidates and 52 CPU seconds together, while one execution of each of the
eight seeds took 957 s. That is 0.09 W, from one run on a loaded machine. The fixed cost matters only beside small seeds.
