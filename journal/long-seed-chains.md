# The chain of one long seed

## Problem

One long failing seed set the end of a red night while the fleet was idle, because its executions followed one another.

| Night | Verdict | Then | End |
| --- | --- | --- | --- |
| [Reference engine](night-second-table.md), seed 9430587, a livelock of 59 s that no plan size predicts | At 76 s | 53 s for its whole plan on the baseline | 129 s, and 51 s without that seed |
| [Yjs](night-yjs.md), seed 712369 | 10 minutes with shared code, then 14 in separate contexts | 19 minutes for its judgement | 54 minutes |

The target allows the longest seed once.

## Design

A seed is *long* once its lease has run for 2 s or is predicted to, and has no other pending seed. A worker reports no progress within a job, so the leader learns which seed of a
larger lease is long only when hedges have decided the others. In a campaign without a failure, only a seed that was hedged counts. Each tick, after every other task has had its turn,
the waiting workers get the following, the longest seed first.

- **An execution in separate contexts,** if the seed's running executions all share code. It is a hedge of the youngest, so it keeps the rule of two machines, and two shared passes still end the seed.
  If the second execution was waiting for the first result, it starts instead.
- **A precomputation** for each other build of each gate. The worker generates the plan on the campaign's build, and executes it through the judgement's own executor. The result has the plan's hash,
  so it can replace only an execution of that plan on that build.

| Question | Answer |
| --- | --- |
| Which slots? | At most half of those without another task, on workers that already have the builds and are not slow. It causes no download. |
| What does it delay? | Any task that has waited for 250 ms replaces it at its worker's next heartbeat. A worker drops it at once for a task that lacks memory or must run alone. |
| What if it fails? | It counts no attempt, and the judgement executes the plan. One that is replaced or lost starts once more. |
| What if the verdict comes first? | The judgement waits if the precomputation has run for half as long as the seed, and otherwise cancels it. Waiting delays the judgement's other plans, which its [look-ahead](judgement-lookahead.md) would start at once. |
| Where is the result? | In the leader's memory. A thorough judgement gets it too. |
| A discard? | The judgement lists the machine as a helper, so it is repeated. The leader attaches no result of a discarded machine, or the store would ignore that judgement forever. |

## Options that lost

None was built, so they have reasons and no numbers.

| Option | Why |
| --- | --- |
| Start the judgement itself before the verdict | It needs the shrunk failure, and its record a token of that. |
| A speculative queue of the executing worker | The judgement runs under another lease, mostly on another worker. A queue's task also has one build, and the plan must come from another. |
| A kind of task in the backlog | It would count as waiting work in ranks, offers and the time left. |
| Send the result to a running judgement | No wait and no cancellation, but a channel into a running job. It could save half an execution. |
| A third claim instead of a hedge, for separate contexts | A single worker could take it too, but so could the machine of the first execution. |

## The rest of the chain

- A shrink starts from the verdict's result, and does not execute the whole plan. That of seed 9430587 took 0.6 s.
- A long seed's two executions start together, except where the second waits for a shared result. That wait now ends when a worker is idle.
- A lost execution precedes every unstarted seed. It restarts at once after a drain, and after the lease timeout otherwise, which a test now checks. Its work is still lost.

## Measurement

The gated campaign of [the second table](night-second-table.md), with 240 seeds from 9430350, on single-job workers with distinct machine names. The runs alternated, on 32 cores with a load average of 77 to 126, so
the same execution took 66 to 174 s. Only the last column compares the two sides. "After" has only this change, except in the last row, which also has the look-ahead.

| Workers | Side | The last other judgements (half of the cores) | Last verdict | End | From the last verdict to the end |
| --- | --- | --- | --- | --- | --- |
| 8 | Before, at 9b9aba30 | 49, 69, 80 s | 94, 121, 140 s | 185, 186, 206 s | **91, 65, 66 s** |
| 8 | After | 45, 100, 82 s | 82, 184, 203 s | 104, 220, 246 s | **22, 36, 43 s** |
| 12 | Before | 83 s | 148 s | 229 s | 81 s |
| 12 | After | 59 s | 158 s | 197 s | 39 s |

**Two of the four pairs ended later after the change,** because the seed's own executions took 143 and 174 s there, against 96 and 112 s. We attribute that to the load, and have not shown it.
The judgement of that seed took 0.2 to 0.4 s instead of 65 to 90 s. All eight runs had equal failure files, problems, statuses and counts of the gate.

**What remains is the late start.** The precomputation gets its slot when the other triage has ended, and the judgement waits for it. So the end is the first idle slot plus one execution, if that is
after the verdict. In the night of 1,000 workers, that is about 31 s plus 53 s instead of 129 s (calculated). The seed's two hedges get their slots earlier, and are useless, but no rule can tell a long seed from a stalled machine.

**Separate contexts.** These campaigns had `--code-sharing always`, no shrinks and no gate. Each is one run of each side on that loaded machine, with equal counts of verdicts. Only the first has a long failing seed.

| Seeds | Workers | Last verdict, before | After | Repeated CPU time, before; after |
| --- | --- | --- | --- | --- |
| Yjs with its known bug, 8 from 710080; both sides at once | 6 | 393 s | **283 s** | 465; 651 s |
| The same, 16 from 710000 | 8 | 46 s | 54 s | 48; 69 s |
| The template with `bug=ack_before_sync`, 6 from 8301 | 8 | 15 s | 14 s | 19; 20 s |

**Wrong guesses.**

- A range of 24 seeds was to show the chain. The seed was then a sample, and its thorough judgement still ran after 110 s, although it had the precomputed result. Remainders are not precomputed.
- The farm simulation was to cover the result of a discarded machine. It has wrong precomputed results, which the discard repairs, but it still passed when the leader attached those after the discard. A test of the store covers that.
- The night of 1,000 workers was to take 85 s. [It took 189 s](night-final-table.md), because that seed shared its lease and was never recognized as long.
