# The look-ahead of a judgement

## Problem

Single judgements ended [the night of Yjs](night-yjs.md): one of 37 minutes for a seed of 3.4, while 90% of the fleet was idle. A log of each execution, on 16 mostly idle workers, showed that no whole plan of a
judgement ever ran on another worker. A first judgement executed 3 or 4 of them in turn, and a thorough one 7 to 12. [Spreading](spreading-searches.md) was built for candidates of milliseconds:

- A judgement prefetched only if a job slot was idle at that instant. At its start, its queue had not opened, which takes 0.4 s and a round trip.
- Only the judgement's own thread sent tasks, and that thread is blocked for minutes in one execution.
- It waited for a helper as long as its *latest* candidates had taken. Those were shrunk plans, so it would have executed the whole plan again.
- Only the second extra plan and the baseline's runs were prefetched. A remainder depends on the previous result.

The leader's byte budget and memory admission were no cause.

## Options

| Option | Verdict |
| --- | --- |
| More calls of `prefetch_plans` in the rules | Not built. Each would repeat the rules of remainders, budgets and restoration, and none runs while the thread is blocked. |
| **A second thread runs the judgement itself on guessed results** | Chosen. It covers extra plans, remainders, the fixed build and the bisection of prefixes, and a new rule needs no prediction of its own. |
| A best-first tree of guesses | Not built. A remainder follows *every* outcome of the extra plans, so its probability is a sum over paths. Counting it in 16 random samples gives that sum. |
| A thorough judgement reuses the results of the first | Not built. With idle workers those plans run beside the first remainder, so it would save about one execution at most. [Precomputed results](long-seed-chains.md) cover the baseline. |
| Wait for a helper while the leader reports its lease | Not built. A slow helper would delay the judgement. |
| **Race the helper on the judgement's own core** | Chosen. That core would be idle. An abort ends an executor for good, so the race has a runner of its own, and is skipped for a helper that is less than 1 s ahead. |

## Design

- The judgement takes an early result only when it asks for that plan, so its budgets count what they did before. Only then is the helper's machine recorded for discards.
- Without an idle slot, the thread predicts nothing and sends nothing. It works for at most a quarter of the time, and a sample of `release` plans takes about 50 ms.
- At most 24 plans are started, by their counts. Results that helpers have finished replace the guesses, so a chain of remainders advances while the judgement still waits for an extra plan.
- A shrink is not predicted. Its result is replayed if it has ended, and is otherwise guessed to be the seed's shrunk failure.
- The verdict has the event count of the seed's plan. The gate no longer executes that plan again for it.

## Results

Yjs with the patches of the night, on `release` with 4 to 12 clients; seeds 200 to 209, of which five fail. The workers have one job each. Their machine had a load of 80 to 140 on 32 cores, so a helper sometimes took
twice its CPU time, and each figure is one run. The seconds are those of the first judgement, and then of the thorough one.

| Seed | Its run on the baseline | Longest execution | Before, 16 workers | First version | With all changes | The seed alone, 20 workers |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 27 | 42 | 34; 174 | 27; 98 | 31; 123 | |
| 202 | 3 | 12 | 17; 47 | 12; 35 | 11; 29 | |
| 204 | 11 | 35 | 49; 117 | 39; 68 | 37; 57 | 30; 60 |
| 206 | 7 | 8 | 21; 57 | 13; 43 | 12; 40 | 7; 30 |
| 209 | 3 | 31 | 14; 102 | 11; 72 | 7; 64 | 7; 52 |

Five judgements with two queues each share 11 idle workers there, so each queue gets one or two. With enough of them, a first judgement takes as long as its longest execution. The thorough one of seed 206
has 11 whole plans, and three or four rounds. The first version lacked the early results, the displacement of improbable tasks and the varied event counts. This noise hides what each of those gains.

All ten judgements were equal before and after. So were 178 of 400 `release` seeds of the reference engine, 52 of them thorough, and that campaign's failures and problems. A linked engine's executions are
shorter than the delay of a queue, and showed no gain. On 12 workers, 200 of those seeds took 88, 59 and 61 s before, and 70, 60 and 84 s after, in alternating runs. The 400 took 50 s before, and 51 and 85 s after.
Their slots waited for a processor for half of the time or more, so only a quiet fleet can show a small loss. The thread worked for 3% of the judgements' time.

## What remains

- A remainder without single steps depends on the witness of the previous one, which no guess has. Each is a round.
- **One execution can take ten times its seed's.** A remainder with exposed gaps runs up to ten times the seed's events, and one of seed 209 took 31 s against 3. Only another rule would shorten that.
- A shrink among the plans that the baseline passes begins with the whole plan, and runs the baseline in turn.
- A speculative queue causes no offer of a build, so only workers that hold the baseline can help with it. In a campaign with few failures those are few.
- A helper generates the base of a plan on its own build. If the baseline generates other plans than the current build, the judgement executes the baseline's plans itself.
- The timeline counts the executions of helpers that a judgement has used, and not the wrong predictions.

**Wrong guess.** We expected the repeated plans of the first judgement to be most of a thorough one. They were a quarter of it, and the remainders the rest.
