# Starting the longest seeds first

## Problem

2,000 `release` seeds of examples/postgres took 471 s on 200 cores, although their executions need 291 s a core. The last 55 s ran a few
seeds. Seeds started in the order of their numbers, and the longest takes over five times the mean. The floor is the larger of the CPU time
a core and the longest execution. Both executions of a seed already started at once.

## What predicts a seed's cost

The example `seed_costs` of `syncsim-executor` recorded CPU times beside four sizes that a few keyed draws give without generating the plan:
clients, edits, deliveries (edits times the members of their notebook) and device time. The guess was that clients and deliveries would
dominate. For both stacks, device time explains the most, because heartbeats and polls cost more than edits: a plan with 2 clients and 10 days
took 98 s on PostgreSQL, and one with 126 clients and 10 hours 8 s. Plans of one size still differ by a factor of three, through their faults.

| Option | Verdict |
| --- | --- |
| Generate each plan on the leader and count its steps | Milliseconds a seed under the scheduler's lock, again after each leader change. |
| A regression of logarithms | It needs single seeds' times, and a batch of results has only their sum. |
| A sum of the sizes with nonnegative weights, fitted by expectation maximization | Chosen. It takes sums, and starts from presumed shares, which decide the first leases. |

## When to start a long seed

Strictly longest first would give no verdict for minutes, leave `--timeout` with few seeds, run all the largest plans at once on each
machine, and make the first failures the most costly to shrink. So seeds go in order until four times the longest one's prediction exceeds
the remaining work a slot. The factor covers the error of the prediction, or one lost worker.

Hedging compared a lease with twice the mean, so it would have copied every long seed. It now uses the prediction if that is larger.

## Simulation

`cargo run --release -p syncsim-farm-simulation --example schedule -- FILE --seed-count N` runs the real store and workers with recorded
times on 25 workers of 8 slots. With failures, four workers restart and each store node loses power once. The figures are the time over
the floor in two runs, with 55 (1,000 seeds) or 98 recorded seeds of PostgreSQL and 27 of Hocuspocus.

| Campaign | Floor | In order | Predicted | In order, failures | Predicted, failures |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, 2,000 seeds | 393 s, 400 s | 1.20, 1.22 | 1.03, 1.01 | 1.20, 1.22 | 1.06, 1.09 |
| PostgreSQL, 1,000 seeds | 198 s, 197 s | 1.45, 1.46 | 1.10, 1.09 | 1.48, 1.54 | 1.46, 1.33 |
| Hocuspocus, 1,000 seeds | 615 s, 604 s | 1.13, 1.16 | 1.03, 1.02 | 1.14, 1.19 | Not run |

In the second row the longest execution is 63% of the floor. An execution cannot be saved, so a worker that fails after half of the
campaign takes one with it, and no order helps. These runs had presumed shares that favored deliveries over device time.
