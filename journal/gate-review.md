# Exit status 5, samples and the fixed build

## Problem

[The gate fails closed](gate-fails-closed.md), so a harmless change of timing failed it in 43 of 60 campaigns. A team switches such a gate off. Each seed that differed from the baseline also
cost about 100 **W**, the mean CPU time of one execution, for variants that only chose its label.

## No statistic makes a failure known

An earlier experiment applied several rules to 60 harmless campaigns, and to 65 with an added bug that fails a seed which passes without it.

| A seed fails the gate if no file covers it, or if | Harmless campaigns that fail | Added bugs missed |
| --- | --- | --- |
| Any plan differs from the baseline | 31 | Not run |
| The whole or the shrunk plan differs | 23 | 0 |
| A sign test of 32 timings has p < 1% | 5 | 2 |
| A sign test of the campaign's seeds has p < 1% | 4 | 22 |
| A build with the known bug fixed fails the whole or the shrunk plan; files do not count | 0 | 0 |

So exit status 0 keeps its exact evidence. What the evidence does not decide has its own status and its own problems, and the fixed build is an option.

A finding used to end its judgement. One that needs review no longer does: an old symptom without a file had hidden the comparison of its whole plan, which did not matter while both exited with 1.
Such a seed also runs extra plans, or a harmless change would make a campaign "test too little".

## Variants only for samples

A first judgement returns sample keys, and the store repeats the lowest 8 seeds of each key thoroughly. So no phase waits for the whole campaign, and the order of arrival changes nothing.

| Key of a difference | Result |
| --- | --- |
| The symptom | Not built. After a harmless change, moved known bugs would take all samples of a new bug with their symptom. |
| The symptom and the kinds of fault | A night of 50,000 `release` seeds with three bugs had 3,027 seeds to review, and about 1,450 findings with variants. The gate cost 8.6 W for each failure. |
| The same, but one key for three or more kinds, and one for plans that differ only before their shrink (chosen) | Not measured at that size. 1,137 such seeds had 26 keys, and a first judgement cost 3.5 W. |

A seed without variants needs review. If all samples of its key are regressions it becomes one too, or else one bug would be two problems.
That rule only ever raises a status, and only for a shrunk plan that differs itself.

## False regressions

That night's harmless change made retries wait a quarter longer, and 9 seeds in four problems were called regressions. No variant changed a duration.
A known bug that needs a fault to outlast a retry had moved to other durations, where all close variants fail only on the current build.
Now about 400 variants with scaled gaps and durations run on the baseline before a regression is reported, unless both builds have one trace up to the failure.

| Example | Scaled variants that fail only on the baseline; on both builds | Now |
| --- | --- | --- |
| Two crashes of the backend | 15; 6 | `moved_trigger` |
| A crash and a suspension | 50; 103 | `moved_trigger` |
| A crash, a drop and a storage error | 0; 16 | `exact_timing` |
| Six drops that follow the retries | 0; 0 | **Still a regression**, if it is a sample |
| Three plans after an added heartbeat | 0; 0 | **Still regressions** |

The rule was chosen on these plans. Scaling the plan that the random walk ends with decided no further one. A change can give a known bug a trigger that the baseline lacks in every timing,
and executions cannot tell that from a new bug.

## Exit statuses

`scripts/benchmark-gate alone pairs --seed 811` ran with the previous rules and with these. No constant was chosen on it. After the scaled variants and the shared keys,
a program that links the gate repeated its 120 campaigns, with equal statuses.

| Of 60 campaigns | Before: exit status 0; 1 | Now: 0; 5; 1 |
| --- | --- | --- |
| A harmless change | 20; 40 | 20; 37; 3 |
| An added bug | 1; 59 | 1; 1; 58 |

All 57 pairs with a regression keep it. In the pair that exits with 0, every failing seed fails without the added bug too.

## The fixed build

| `quick` seeds, six known bugs | Result |
| --- | --- |
| A harmless change, no baseline | 678 of 681 failures are explained, for 1.8 W each. The other 3 pass without the evidence of a checked edit. |
| A harmless change, with a baseline | 486 of 491 are explained, and 5 known. |
| Five added bugs, no baseline | 1 of the 514 seeds that pass without the added bug is accepted: `ack_before_sync` beside `long_insertion_dropped`. Its campaign has 14 others. |

The reference engine's fixes are perfect, and no real stack was measured. Only the whole plan must check an edit, because a shrunk plan may have none, or only a creation and its deletion.
With a baseline an explained seed still runs extra plans, so that the option finds no less than the gate without it.

A failure that remains on the fixed build is shrunk there. That removes the known bug's trigger, so the file usually replays on the campaign's build, and the baseline can judge it.
