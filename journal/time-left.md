# The time left in the tail of a red night

## Problem

In the tail of [a night of Yjs](night-yjs.md), the time left grew with the elapsed time. It had three causes:

- Each judgement was expected to take the mean of all judgements, whichever seed it belonged to.
- A task was presumed to need at least half of its age more, even if its prediction was right.
- The shrink and the judgement that follow a running task counted as work for all job slots, and not as a sequence.

## Decision

| Part | Rule | The other option |
| --- | --- | --- |
| A seed's cost | The CPU time of its own execution, or else the model's prediction | The prediction alone is off by a factor of 2 or more. |
| A shrink or a judgement | A line over that cost, fitted to the campaign's ended tasks of that kind | A ratio would multiply the constant part of small seeds' triage. |
| Near a task's predicted end | The fit's mean error is left, and it grows only after that end | The fixed half of its age |
| A running seed without a result | The expected maximum over those seeds' chains, each failing at the campaign's rate | Counting each as a failure overstates a night with few failures. |

The other options were judged on paper. An estimate visits at most 4,096 tasks of each kind. `remaining_cpu_seconds` covers all campaigns, so it keeps the means for tasks without a lease.

## Result

`scheduler/tests/red_night.rs`, in virtual time. A third of the seeds fail, and a seed takes between half and twice what its plan's size explains. A shrink takes one execution and a judgement five, exactly or times
another such factor. Each figure is the share of the estimates within a factor of 2 after the first tenth, over four nights, without their last 2 s.

| Night | Its duration over its work a slot | Exact triage: before; after | Noisy triage: before; after |
| --- | --- | --- | --- |
| 1,000 seeds on 100 workers | About 3 | 30%; 97% | 29%; 75% |
| 2,000 on 250 | About 4 | 27%; 97% | 29%; 78% |
| 2,000 on 30, with 32 thorough judgements | About 1 | 69%; 99% | 72%; 98% |

In the first row, the earlier estimate was a tenth of the true time at the start of the tail. The misses that remain are mostly in the last fifth of a noisy night, when one task is left and has reached its prediction.

## What cannot be known

- A judgement reports no progress, so the estimate still grows while one outlasts its prediction.
- A thorough judgement counts only once the store has asked for it.
- A new leader has neither the measured times nor the fits.

No real night has been run with this estimate.
