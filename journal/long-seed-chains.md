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
