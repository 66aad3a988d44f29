# Windows, and what else made shrinks cheaper

## Problem

In a night in which a third of the seeds fail, shrinks cost more than the verdicts. Three faults of the search were known:

- It began by executing the whole plan again, although two executions had just agreed. That was over half of the median shrink.
- Its first candidates were slices with hundreds of steps, and then halves of the plan.
- Some searches had no useful end. One on Fluid had 6 steps after 49 executions, 302 after 57, and was given up after 29 minutes without a file.
  2 of 460 `release` failures of the reference engine kept over 1,000 steps.

## Method

The reference engine ran in the shrinker's process, on `release`. The cost of an execution is its events, plus 700 for a fork and 2 for each step, so the figures do not depend on the
machine's load. **W** is the mean cost of the failing seeds' whole plans. The changes were chosen on seeds from 500000 and 600000. The table has seeds from 900000, which were
looked at only afterwards: up to 10 failures of each bug, 317 in all.

| Each row adds to the previous one | W: mean / median / p90 | W until 36 steps: mean / median | Steps: mean / median / max | Groups |
| --- | --- | --- | --- | --- |
| Before | 4.01 / - / - | 2.82 / - | 3.47 / 3 / 14 | 145 |
| The verdict's result replaces the first execution | 3.01 / 1.07 / 7.41 | 1.82 / 0.43 | the same plans | 145 |
| Windows | 2.05 / 0.77 / 4.81 | 1.07 / 0.14 | 3.40 / 3 / 11 | 134 |
| Random conditions stay if their explicit form is large | 2.05 / 0.77 / 4.81 | 1.07 / 0.14 | 3.40 / 3 / 11 | 134 |
| Pinned targets, other seeds, restarts after any fault | 1.93 / 0.77 / 4.41 | 0.94 / 0.14 | 3.41 / 3 / 12 | 134 |

The first row is the second plus 1, by the definition of W. The third column is what `ShrinkDepth::Coarse` costs without its two verifying executions. No command ever selected that depth,
and it was [deleted](cheaper-shrinks.md). Its median search has 7 candidates, and a whole one 58.

CPU time was measured only on a loaded machine, and the ranges overlap: a campaign of 24 `release` seeds with two bugs took 9.9 to 12.8 s before, and 7.9 to 11.1 s
afterwards with a less optimized command (three alternating runs). No real stack was measured.

## Small plans get no windows

The first version tried windows from 72 steps on. On `quick` that changed the mean only from 26.6 W to 25.7 W (190 failures, the first seeds), and it made problems worse.
`scripts/benchmark-problems --seed 41 --seed-count 200` with 32 bugs, one run each:

| | Problems of single bugs | Problems of 20 mixtures | Hidden bugs, of 75 |
| --- | --- | --- | --- |
| Before | 41 | 86 | 6 |
| Windows from 72 steps | 41 | 88 | 9 |
| From 500 steps (chosen after that run, on the same seeds) | 42 | 86 | 6 |

The cause was not isolated, and the same may hold on `release`, where that benchmark was not run. There, of 49 failures of two mixtures, 3 shrank to a bug that the whole plan does not fail alone before, and 4 now.

## The verdict's result

The leader puts it into the lease's input, where the state of an interrupted search would be. A worker of the previous release takes it for a damaged state, so no version
is needed. A result with a truncated text is not used. The outcome is the same with and without it. If the shrunk plan then does not verify, the search starts over from
nothing, so a mismatch still rests on one machine. What is lost is a third execution of the whole plan, which was never promised.

## Windows

A window has the witness's notebook, two to seven clients, and the steps closest to the witness edit. The closest fault of each kind and node precedes the second of any.
A crash names no edit. A prototype read its time from a trace, which costs 1 W. The result's count of executed edits gives nearly the same for nothing, so the saved state has that count now, and
version 2. A state of version 1 starts over; its second candidate would have differed anyway.

Amplifications come only after 22 plain windows, because an added step may reach another bug of the same symptom.

## Explicit faults were the long tail

With windows alone, the mean on the first seeds *rose*, from 4.48 W to 4.93 W, through two failures of `refused_edit_overtaken` that took 401 and 162 W. Both had 15 steps within 3 W. Then two
random network conditions became 2,017 and over 380 explicit faults, most of which were needed for their timing, and the search removed them singly. That is the Fluid case too, by its log.

A plan of at most 36 steps now takes explicit faults only if removal in 16 chunks brings it back to 36. Otherwise it keeps its conditions, and tries again when half as many faults fire. The two
took 43 and 23 W, and ended with 7 and 10 steps instead of 15 and 9. The mean became 2.35 W. The table's seeds have no such case.

## The two plans above 1,000 steps

| Seed | Cause | Fix | Steps |
| --- | --- | --- | --- |
| 200002, `snapshot_omits_gap` | It needs an eviction and an empty cache of the backend. Restarts were added only after faults with a duration. | Restarts after any fault, in windows and samples | 1,082, then 15 |
| 100048, `recreated_item_stays_deleted` with two other bugs | With at most 8 clients, this seed's recovery probe wipes first, so every small plan failed as `new_client_differs` and not `restarted_client_differs`. | A window or sample that fails the same oracle gets two other plan seeds | 1,119, then 4 |

The first guess for the second seed was wrong: that edits without a visible target fall back to an item that every removal changes. Pinning the targets left 1,094 to 1,100 steps. It stayed because it helps
elsewhere. On 124 failures of the first bugs of a costly set, the mean was 3.86 W without it, 4.37 W with it before the coarse stage, and 3.18 W after that stage's first round; the maximum fell from 107 W to 38 W.
That rests on a few seeds.

Accepting another kind as a last resort also gave 30 steps in a prototype, but breaks the guarantee that a plan keeps its kind.

## How many plans stay large

889 further `release` failures, from seed 2000000, had a median of 3 steps and one plan above 36. Windows had caused that one: seed 2000035 of `arrival_order_tiebreak` had a window that fails
through a restored backend and 64 creations, and kept 71 steps, where the old search found 3. So a window that stays above 36 steps is now followed by a reduction of the whole plan, which gives 3.

That leaves none in 1,206 failures of single bugs, one of which was tuned on. It is too few to show 99.9%. Still open: seed 4000006 of a mixture of `backend_ack_before_write`, `duplicate_applied`,
`error_response_drops_batch` and `synced_before_confirmation` keeps 85 steps, before and now. It was one of 65 failures of mixtures. [Later changes](cheaper-shrinks.md) took it to 8.

## The fixed cost

The budget already counted 2,000 events for each execution, which suits a fork. Its base of 40 million was therefore 20,000 candidates, or 83 minutes at the 0.25 s of the fastest
TypeScript candidate. An engine at the containment level `sdk` now costs 5,000 plus 500 for each client, so the base is about 6,000 candidates.
A measured time would fit better, and would make the plan depend on the machine. The first choice was 10,000 plus 2,000: with those costs, one of the 317 reference failures, which
needs 1,650 candidates, ended at 326 steps. With the present ones none is above 12. So those two numbers were chosen on the table's seeds.

No budget of work bounds the time on Fluid, whose smallest execution took about 7 s. So `--shrink-timeout` exists, and `syncsim shrink` writes verified intermediate plans. Both use one mechanism: the search
stops, its smallest plan is verified, and it continues from its saved state if there is time. The *smallest* plan is not the current one, which grows during a pass.
Fluid itself was not run again.
