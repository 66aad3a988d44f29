# Slow machines, learned costs and the time left

## Problem

180 workers ended 1,000 seeds of 2 s in 24.1 s. With 20 more that were ten times slower it took 28.9 s here, and 41.5 s in an earlier
study. A hedge could go to a slow machine, and was never hedged.

## Decision

Withholding the last tasks from slow machines was rejected: a second execution may have no other machine. They take work like any other, and
the fast ones repeat what is unfinished when their own work runs out. The figures are single runs on a loaded machine.

| Step | 20 slow | 180 slow |
| --- | --- | --- |
| A worker's pace is a decaying mean of actual over expected time | 25.0 s | |
| The least of its last three ratios instead | 40.0 s | |
| Hedges wait 1 s for a worker that has proved fast | 24.4 s | 41.1 s |
| They wait as long as the asking worker would need | 24.4 s | 39.3, 41.2 s |
| That holds for any task with a hedge, and a slow holder is always hedged | | 24.6 s |

With the mean, a simulated PostgreSQL campaign under failures took 1.256 times its floor, against a bound of 1.25. The likely cause is that single
long seeds marked healthy workers as slow. The fourth step was a wrong guess: a result queues a task again without its hedge's mark, and a slow
worker took that entry.

On a quiet machine of 32 cores, in three runs each, the campaign takes 24.1 s with and without the 20.

## A night

The load generator gives a seed 5.5 s plus 0.4 ms for each delivery, times a factor from 0.5 to 2. That has the mean and median of Yjs. With
`night --time-scale 50`, 10% of 1,000 workers preempted an hour and 30% once, a night takes 1.03-1.06 times its limit. The earlier scheduler took
1.04-1.05, so nothing was gained there; both had workers that drain.

A campaign now starts from the weights of its team's previous one with that engine name. They live in the leader's memory. Their effect on a night was not measured.

## The time left

It is the predicted work over the campaign's productive slots, or its longest running task. After the first tenth of those nights, 94-98% of the
samples were within a factor of 2, and the extremes were 0.26 and 2.09. With equal seeds of 2 s it was 74-93%, all others too low: the estimate
ignores that the last round is not full, which is the suspected cause. The share for shrinks has not been measured.
