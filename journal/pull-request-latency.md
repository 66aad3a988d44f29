# Pull requests beside fifty nights

The target is 5 minutes at p95 and 10 at p99, for 200 pull requests an hour on 2,000 cores. The figures are from
`syncsim-farm-load pull-requests`, with builds that take 15 s to prepare. Those of the first table are single runs on a loaded machine.

## The team's share

A short campaign got a slot only when its team ranked first, and the team's night held its whole share in long leases. Now a team ranks, for
an expedited lease, as if it held twice its expedited ones. It exceeds its share by up to half until the night's leases end.

| Rule | Fleet; time scale | First result p95 | Complete p50; p95 |
| --- | --- | --- | --- |
| The team's leases | 400 workers, 10 teams; 10 | 182 s | 229 s; 470 s |
| Twice its expedited leases | 1,000 workers, 25 teams; 10 | 40 s | 115 s; 318 s |
| The same | 2,000 workers, 50 teams; 1 | 35 s | 143 s; 322 s |
| A burst of 30 in that run, with the leader killed | | 38 s | 121 s; 432 s |

The first two rows differ in their load, so they are no clean comparison. The slowest took 474 s. A pull request has at most 20 slots, and a
shared slot runs at half speed, so a core-hour needs 3 to 6 minutes.

## Borrowed slots

All pull requests together need about 50 of the 2,000 cores, so the limit of 20 slots protected nothing. A team now borrows up to a hundredth of the fleet, and at most
another half of its share, for its expedited leases. Its rank does not count those.

| Option | Verdict |
| --- | --- |
| Give a short campaign the slots that it needs to end in a minute | Not built. A team that always has one would hold three shares, and its own night would starve. |
| The same, with a credit for each team that refills | Not built. It needs state that a new leader lacks. |
| A bounded number of uncounted leases | Built. One team holds at most 1.5 shares. If all teams have endless pull requests, each night keeps a quarter of its share (calculated). |

Three alternating runs on a quiet machine of 32 cores, with `--time-scale 5 --duration 12m`. Each draws 40 steady pull requests and a burst of 30 anew, so p99 is the slowest one. The scale also makes
the election after the leader's death count fivefold. The second column includes the change of the next section.

| Complete, in seconds | de744317 | With borrowing |
| --- | --- | --- |
| Steady: p50 | 112, 107, 106 | 74, 78, 71 |
| Steady: p95 | 239, 441, 371 | 136, 225, 235 |
| Steady: p99 | 371, 727, 537 | 159, 481, 271 |
| Burst with the leader killed: p95 | 328, 538, 461 | 197, 384, 374 |
| Burst: p99 | 339, 770, 661 | 239, 412, 441 |

So the steady load meets the target, and the burst misses p95 in two of three runs. A sixth of a burst belongs to the busiest team, whose pull requests share 40 slots at half speed.

## Full memory

Pausing frees no memory, so a short campaign ends a long execution instead. It takes only the slots that it needs to end in a minute. The allowed age of
its victim grows fourfold each second, which finds young ones without an index. The mark against a second displacement travels in the lease.

That works in the scheduler's tests. But with `--full-memory --night-execution-time 20m --time-scale 1`, at least one of 44 pull requests had not ended
after 700 s. A team expedited only while its oldest campaign held more leases than the others. Nights that
start together get uneven shares, and without turnover a night with few leases or none limited its team's pull requests to as many. The scheduler's test of that case gave no lease at all.
A team may now always expedite half of its fair share.
