# Shrink tasks and the last verdict

## Problem

On 1,000 workers, a campaign with 21% failures and a 16 s outage of all store nodes saved its last verdict after 70 s. Its
executions need 25 s, which left 29 s unexplained.

## Reproduction

`measure_verdict_time` in the farm simulation runs the real store, scheduler and worker logic: 1,000 single-slot workers,
50,000 seeds of which 25% fail, 250 ms an execution, and all store nodes without power from 10 s to 26 s. The durations of
shrink tasks on that fleet were not recorded. The simulation draws 0.5 to 5 s, and 10 to 50 s for a thorough task, whose
budget is 150 executions and more. Virtual seconds until the last verdict, for three seeds:

| Scheduler | No outage | Outage | A later campaign of the team |
| --- | --- | --- | --- |
| Released, nothing shrunk | 26.1, 25.9, 26.0 | 41.5, 41.7, 41.5 | 26.1, 26.0, 26.4 |
| Released | 44.8, 39.9, 51.2 | 75.0, 69.7, 74.4 | 61.4, 50.3, 31.4 |
| Only without prefetching behind a shrink task | 26.2, 26.2, 26.0 | 41.8, 41.8, 41.5 | not measured |
| With preemption too | 26.1, 26.2, 26.1 | 41.8, 41.9, 41.6 | 26.8, 26.7, 26.9 |

The first guess, that ordinary shrink tasks take the workers, was wrong: with tasks of up to 2 s the outage gave 41.7 s,
and with up to 30 s only 43 and 50 s, because one of 1,000 workers is always about to finish.

The cause is one prefetched lease. A worker that started a thorough shrink task got an execution lease to run next, and
held it for the whole task. Hedging would have moved it, but needed an idle worker, and all of them were shrinking until
the last ordinary task had started. The outage makes it worse: a new leader counts the first failures of each kind from
zero, so three more thorough tasks start late in the campaign.

## Decision

- No lease is prefetched on a worker whose slots all shrink.
- A team shrinks only when none of its campaigns has an execution waiting. Before, its oldest campaign came first whatever it had left.
- An execution that waits replaces a shrink task at the worker's next heartbeat. That uses the existing revocation, so released
  workers follow it. A worker that shrinks counts as idle for hedging.

Suspending the task instead would keep its work, but also its memory, and released workers cannot do it.

Two exceptions remain. A team's shrink tasks keep its fair share against other teams, or one large campaign would keep all
others from ending. And while a campaign has unstarted seeds, one slot plus one in 100 may shrink its first failures; without
that, a night's campaign would show no shrunk failure until its end.

The price: a campaign's remaining shrink tasks, and so its end, wait for the executions of its team's later campaigns.
