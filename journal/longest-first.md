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
machine, and make the first failures the most costly to shrink. So seeds go in order until a multiple of the longest one's prediction exceeds
the remaining work a slot. That margin covers the error of the prediction and a lost worker. It was 4 at first, and is 16.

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
campaign takes one with it, and no order helps. These runs had the margin 4, and presumed shares that favored deliveries over device time.

## On machines

With the margin 4, the 2,000 seeds of PostgreSQL took 546 s on 200 cores, 1.37 times the floor. The simulation had promised 1.03. It was
wrong in three ways:

- 98 recorded seeds had too few outliers. Of 2,000, several took three to four times their prediction, and started after 270 to 330 s. The
  recording now has all 2,000.
- Machines differ. The last execution took about 266 s, and that seed's other one 145 s. It ran beside the next campaign for its last minute.
- The bulk of the seeds ended after 460 s, not 398 s. On one worker, the kernel counted about 7% more CPU time than the executions
  reported, and the cores were idle for about as much. The cause was not found. Teardown of guests, and pinned executions that share a
  core until they are moved, are the suspects. No order of seeds changes this, so 1.15 is the least that this stack can reach today.

A list schedule of the 2,000 recorded times on 200 equal cores, with a model fitted to all of them, gives the time over the floor for each
margin. Each figure is the mean and the worst of ten orders.

| Margin | 2,000 seeds | 1,200 seeds |
| --- | --- | --- |
| 0, which is in order | 1.20, 1.30 | 1.35, 1.58 |
| 2 | 1.11, 1.24 | 1.25, 1.40 |
| 4 | 1.09, 1.11 | 1.12, 1.18 |
| 8, 16, or strictly longest first | 1.02, 1.02 | 1.07, 1.10 |

The margin is now 16, twice what equal machines need. It has not been measured on machines.

## After a leader change

With failures, 400 seeds on 40 slots took 1.11 to 1.33 times their floor of 399 s, against the test's bound of 1.25. The first guess was the
lease timeout. The cause was that a leader which has inherited a campaign ran a seed's two executions one after the other, so that only one
reports coverage (bug-known-vacuous-campaign-after-lost-worker.md). In the worst run, a seed of 122 s started at 180 s with one lease, lost it
twice with its worker, and had no result before 450 s and its second at 532 s.

| Option | Simulation seeds 0 to 7 | Verdict |
| --- | --- | --- |
| Serial executions | 1.33, 1.23, 1.11, 1.23, 1.27, 1.12, 1.11, 1.11 | Replaced. |
| Both at once, always | 1.06 to 1.12 | It doubles the coverage counts of every later seed. |
| Drop a pass that would decide a seed without coverage | Not run | The store would acknowledge a result that it does not save. |
| Both at once, when one has run for 5 s and a 16th of the unleased work's duration | 1.08, 1.08, 1.13, 1.07, 1.13, 1.14, 1.13, 1.08 | Chosen. Seeds 8 to 15 give 1.06 to 1.13. |

The rule uses the lease's age, because a new leader has not fitted its model yet. The leader clears the coverage of the later result, unless its
batch also has other seeds or the earlier one is not saved yet. Such a seed counts twice; how often was not measured.
