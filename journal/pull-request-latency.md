# Pull requests beside fifty nights

The target is 5 minutes at p95 and 10 at p99, for 200 pull requests an hour on 2,000 cores. It is not met yet. All figures are single runs of
`syncsim-farm-load pull-requests` on a loaded machine, with builds that take 15 s to prepare.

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
shared slot runs at half speed, so a core-hour needs 3 to 6 minutes. Letting it borrow beyond half of the share is untried.

## Full memory

Pausing frees no memory, so a short campaign ends a long execution instead. It takes only the slots that it needs to end in a minute. The allowed age of
its victim grows fourfold each second, which finds young ones without an index. The mark against a second displacement travels in the lease.

That works in the scheduler's tests. But with `--full-memory --night-execution-time 20m --time-scale 1`, at least one of 44 pull requests had not ended
after 700 s. The suspected cause, from reading: a team expedites only while its oldest campaign holds more leases than the others. Nights that
start together get uneven shares, and without turnover a night with few leases or none limits its team's pull requests to as many. Comparing
with half of the fair share instead should fix that, and may also lower the p95 above.
