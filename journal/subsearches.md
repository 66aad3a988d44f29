# Subsearches and dense samples

## Problem

On 1,000 workers, about 50 shrinks of a red night used up to 440 W on one core while 900 workers were idle, where **W** is a mean execution of a whole plan.
[Spreading](spreading-searches.md) gained 1.3 times. The target is that no seed's triage lasts longer than 15 of its executions. **It is still missed**, by less.

A log of every candidate of ten hard seeds showed three causes:

- **Samples rarely fail.** A subset of a large plan costs about 0.25 W, and has a race as seldom for each event as the plan. Yet the small plans that were finally found
  are alike: two or three clients, and two or three faults within a second of an edit.
- **Nothing was spread after the edits were pinned.** A pinned plan differs from the seed's in thousands of steps, and so does an extra plan of the gate. Their batches exceeded the limit and stayed on their worker.
- **Explicit faults** turned a plan of 5,934 steps into 82,861, and 85 W went into removing them again.

## Method

The reference engine ran in the shrinker's process with the night's three bugs. Cost counts events, as in [cheaper shrinks](cheaper-shrinks.md). *Duration* is from a model: after 3.3 W
a search has 64 helpers, a round trip takes 0.1 W, and the real predictor chooses the other candidates. It has no leader, no competition for helpers and no time for the predictor's repetitions, so it is optimistic.

## Options for parallel samples

| Option | Verdict |
| --- | --- |
| A helper gets a range of sample indexes, and returns each result | Not built. The search would still derive every sample for its hash, and a near miss would cost up to six round trips. |
| A helper repeats the search from its state | Not built. It would derive every earlier candidate. |
| Independent randomized searches that each reduce their own plan | Not built. Only one's progress survives a round, so one core would pay for all of them. |
| **Independent subsearches that end at their first failing sample; the lowest index wins** | Chosen. One core runs them in order and stops at the winner, so it pays nothing extra. |

- **The search never waits.** It runs the subsearch that it needs, and polls for a helper's result between samples. So a lost helper needs no timeout.
- **Budgets grow** in 64 steps to 300,000 units or the plan's work. With equal large budgets a real stack would spend minutes on one core for a sample that fails one time in ten. With small ones, the leader's 12 MB a second would occupy few workers.
- **A helper reports nothing after any failed attempt,** or with another version of the samples. Only the search's machine decides what a timeout means.
- **The gate** keeps the crash messages of its candidates, and counts their work. A helper's samples would have changed both. So no sample adds a message, and a result is used only if it fits the remaining budget.
- **A difference restates edits:** only the kind and the target of a pinned edit are sent. The base is the plan of the candidate's own seed if the search's does not fit.
- The leader dropped tasks beyond its budget silently. The search would have counted them as running, so they now end with an error and are sent again.

## Dense samples

A dense sample is a new short plan: a few clients, frequent edits like the plan's, and faults of its kinds close to them. These are failing samples for each 100 W, without accepting any:

| Seed | Kind | Stressed windows | Dense, first version | Dense, third version |
| --- | --- | --- | --- | --- |
| 9037518 | `different_states` | 4 | 28 | 51 |
| 9101786 | `different_states` | 2 | 26 | 83 |
| 9101405 | `endless_messages` | 15 | 0 | 20 |
| 9101082 | `own_edit_missing` | 12 | 11 | 17 |
| 9036709 | `read_regressed` | 1 | 0 | 2 |
| 8000622 | `misordered_text` | 0 | 1 | 2 |
| 9100781 | `misordered_text` | 0 | 0 | 0 |
| 9014488 | `read_regressed`, of several bugs together | 0 | 0 | 0 |

Each figure rests on 45 to 170 W, so the small ones are one to four samples. Windows keep a share, because some seeds fail only in them. The rate with a choice, relative to the mean:

| Choice | Rate | Decision |
| --- | --- | --- |
| 15%, 30% or 60% of the fault kinds | 0.5, 0.9, 1.6 | A wrong guess: few kinds were to keep other bugs away. Two samples of three now have all. |
| Tabs open from the start, or none | 1.3, 0.7 | The first two versions had no open tab, and so missed the compaction's failures. |
| Long syncs, or none | 1.2, 0.8 | In two of three |
| Frequent random message faults, or none | 0.75, 1.3 | In one of four |
| Another seed; more faults of the backend; one item or several | 1.0 | The first two were dropped. |

Like a stressed window, a dense sample could find another bug with the same symptom, so it also follows the first removals. Of 997 new failures, 10 end with a plan that fails with
another set of single bugs than before. Whether the old or the new plan has the seed's own bug was not examined.

## Results

The 56 costliest known seeds, on which the changes were chosen:

| | Mean cost | Duration: mean, longest | Above 36 steps |
| --- | --- | --- | --- |
| Before | 72 W | On one core: 72, 542 W | 4 |
| Subsearches, dense samples and compact differences | 64 W | 21, 105 W | 4 |
| Twice the budget for the first series; a series before the fine stage; no explicit faults from 500 steps on | 55 W | 18, 70 W | 2 |

The changes of a row were not measured apart. The number of large plans is mostly chance: a hard seed has one failing sample in 100 to 400 W.
After an unrelated change of the passes, 9100781 shrank to 8 steps. 9014488 still keeps 5,860.

Other seeds, run once after the choice. The 14 are the costliest under the old search of 12,000 further seeds, which favors any other search.

| Failures | | Cost: mean, median, maximum | Longest duration | Steps: median; above 36 |
| --- | --- | --- | --- | --- |
| 997 in 3,000 seeds from 9250000 | Before | 2.77, 1.3, 120 W | | 4; 0 |
| | Now | 2.41, 1.3, 47 W | 26 W | 4; 0 |
| 14 hard ones | Before | 114, 70, 459 W | | 6; 1 |
| | Now | 47, 48, 87 W | 41 W | 6; 0 |

With three random bugs for each seed, 573 failures cost 1.53 W before and 1.51 W after the second row, with a median of 3 steps in both.

## What stands in the way

A series now lasts 1 to 3 W. The rest is chains of accepted removals: 30 to 60 of them on a large plan, or hundreds of candidates of about 1 ms on a small one, which a round trip cannot shorten.
A candidate has a fixed cost too, so a seed with few events exceeds 15 of its own executions with an ordinary shrink: 44 of 611 failures other than crashes do, against 54 on one core before.
Trying all chunks of a round at once and merging the accepted ones would shorten the first kind of chain. It was not built.

The gate's variants and remainders are unchanged. Its shrinks of extra plans use subsearches, which was not timed.

## The analysis

The final analysis took 5 to 9 s after the tail, with an idle fleet. The client now gathers the evidence of the samples once at most one failure in 200 waits for its triage, and the analysis finds it in a cache.
The key is the plan and the excluded lines, so a sample that the last failures displace is only wasted.
**No gain has been shown yet.** With 222 failures on five loaded workers of a debug build, the tasks started 20 s before the end, but the analysis still ended about 4 s after the export, as it did without them.
It was not measured at full size.
