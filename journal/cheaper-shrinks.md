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

## The tail of a red night

Eight shrinks of a night on 1,000 workers took 300 to 400 W each. Its bugs were `backend_ack_before_write`, `compaction_deletes_snapshot` and `read_error_overwrites`, with `protocol_change=longer_backoff`.
Executing each seed with each bug and pair showed two classes:

- **Five need only the backend's bug:** a crash that loses a push which is acknowledged but not synced. With a median sync of 2.5 or 40 ms, most removals lose that race. Windows never had longer syncs.
  Samples have them, but keep at least 280 of 6,000 steps, and their long series starts only after the coarse stage has spent about 130 W.
- **Three are `read_regressed`,** and their small plans need the compaction's bug. The backend's bug appears to supply only the timing. The witness is the edit that created the note, up to 44 days before the read, so the windows were around the wrong time.

| Option | Result | Decision |
| --- | --- | --- |
| Random windows around the last executed edit | An execution continues after a wrong read, so that is the plan's end. | Useless |
| Three quarters around the time in the violation's message | Alone, none of the three has a failing window. With stress, two do within 12 W, against none without this center. | Kept |
| Windows with all the stress of a sample, directly after the plain ones | 8.6 W on the 54 failures above 3 W, against 10.2 W. But one of them, and 9040945, ended with a plan of **another bug**. | Rejected |
| The same after the first round of removals, if 500 steps remain | 8.4 W; with the next two rows. | Kept |
| Also copies of random fault kinds shortly after edits | 9040945 took 17 W instead of 21, and 9036709 the same. | Not worth its code |
| Also before each series of samples | Not measured apart. | Omitted |

| Seed | Steps on the farm | Now | W now |
| --- | --- | --- | --- |
| 9036709 | 569 | 7 | 19 |
| 9040945 | Few | 4 | 21, from 109 in this harness |
| 9013794 | 465 | 7 | 27 |
| 9037518 | Few | 6 | 93 |
| 9019944 | 5,499 | 12 | 264 |
| 9044014 | 785 | **1,471** | 332 |
| 8000622 | 2,417 | **337** | 389 |
| 9014488 | Few; 6 in this harness | **5,934** | 542, from 374 |

So three of the eight stay large instead of five, and **the longest shrink of that night is no shorter**. Where the new windows fail, they take about 30 W from the coarse stage.
Two of the three are `misordered_text`, which needs a chain of dependent insertions; no window reproduced one. One execution of 9014488 costs 2 W, so it gets few candidates.

Other seeds, in one run each. The position of the stressed windows was chosen on their 54 costly failures, so they are not independent of the choice.

| Failures | | W: mean / median / maximum | Steps: median / maximum |
| --- | --- | --- | --- |
| 189 of that night's bugs, in 600 seeds from 9200000 | Before | 3.77 / 1.34 / 230 | 4 / 12 |
| | Now | 2.70 / 1.34 / 33 | 4 / 12 |
| 253 of up to three random bugs, in 300 seeds from 9300000 | Before | 1.44 / 0.62 / 30 | 3 / 27 |
| | Now | 1.42 / 0.62 / 29 | 3 / 14 |

One seed, 9200099, is the whole gain of the first mean. Its new plan fails with no single one of the bugs; the other 53 plans fail with the same bugs as before.

New seeds, run once after the choice, show neither a gain nor a loss. None of them is as hard as the eight.

| Failures | | W: mean / median / maximum | Steps: median / maximum |
| --- | --- | --- | --- |
| 223 of that night's bugs, in 700 seeds from 9400000 | Before | 2.95 / 1.41 / 65 | 4 / 12 |
| | Now | 2.94 / 1.41 / 89 | 4 / 12 |
| 343 of up to three random bugs, in 400 seeds from 9500000 | Before | 2.11 / 0.70 / 57 | 3 / 34 |
| | Now | 2.15 / 0.70 / 57 | 3 / 34 |
