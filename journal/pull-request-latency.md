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
| The same, with a credit for each team that refills | Rejected at first, because a new leader lacks its state. Built later, for [bursts](#bursts). |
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

So the steady load met the target, and the burst missed p95 in two of three runs.

## Bursts

**The limit.** A burst of 30 has 6.5 core-hours on average, which are 12 s of the fleet. A pull request needs 15 s for its build, one execution and two rounds of its gate: at most 60 s, or 105 s in shared slots.
But a sixth of a burst belongs to the busiest team, which had 40 slots. Its 8,000 core-seconds in one burst of four need 200 s on them, and 400 s in shared ones.

`scheduler/tests/pull_requests.rs` runs the burst against the real scheduler in virtual time, with a model of the workers that has no prefetching and no commits. There, p95 followed the work of that
team: 161 to 259 s in the nine bursts in which it had under 4,800 core-seconds, and 315 to 369 s in the three in which it had over 7,000.

A token bucket now keeps the mean of a team's borrowed leases at the same limit, and lets it expedite on a sixteenth of the fleet for two minutes. A new leader starts with full buckets, which gives a team at
most one more burst for each election. If all teams have endless short campaigns, their nights get no lease until the buckets are empty, which takes 10 minutes (calculated). With up to eight teams half a share is already that much, and nothing changes. The table has the bursts of the random seeds 4 to 11, with each row's changes from the one that it names.

| Row | Rule | Complete: p95; the slowest | The latest first result | Builds prepared |
| --- | --- | --- | --- | --- |
| 1 | A hundredth of the fleet | 167-369 s; 380 s | 64 s | 3,230 |
| 2 | 1, with the bucket | 132-172 s; 186 s | 56 s | 2,837 |
| **3** | **2, and builds are offered until their campaigns fill those slots** | **121-160 s; 172 s** | **40 s** | **2,840** |
| 4 | 3, and one build gets holders for all those slots | 108-160 s; 183 s | 52 s | 4,593 |
| 5 | 3, and one build gets a holder for each 30 s of its work | 119-154 s; 186 s | 40 s | 3,195 |
| 6 | 5, with a tenth of the fleet | 114-139 s; 160 s | 46 s | 3,153 |

Rows 4 to 6 gain little for more downloads, or for more of the other teams' slots. What is left is a build, the half speed of shared slots, and the gate's two rounds.

The real benchmark, with `--time-scale 5 --duration 12m`, on a machine of 32 cores with a load average of 70 to 120. The scale multiplies each delay of that machine by five. Times are p95 and the slowest, in seconds.

| Scheduler | Random seed | Steady | Burst with the leader killed |
| --- | --- | --- | --- |
| 9b9aba30 | Not recorded | 185; 279 | 364; 474 |
| 9b9aba30 | Not recorded | 222; 305 | 266; 300 |
| With the bucket | Not recorded | **347**; 415 | **367**; 473 |
| With the bucket | Not recorded | 129; 161 | 151; 185 |
| With the bucket | 1 | 134; 167 | 160; 174 |
| With the bucket | 2 | 223; 231 | 160; 194 |
| With the bucket | 3 | 136; 152 | 166; 176 |
| With the bucket, `--duration 6m` | 8 | 123; 139 | 165; 178 |

The run that missed did not yet list its slowest pull requests, so its cause is not known. It ran beside a compiler and a second fleet, and its steady median was 146 s against 70 to 103 s in the others, which
suggests the machine. In the run of seed 2, the slowest pull request held over 40 leases and got a fifth of a core from each.

**Wrong guess.** We suspected the leader's death. It does cost an election, and makes a seed's executions serial, but the bucket alone was enough.

## Full memory

Pausing frees no memory, so a short campaign ends a long execution instead. It takes only the slots that it needs to end in a minute. The allowed age of
its victim grows fourfold each second, which finds young ones without an index. The mark against a second displacement travels in the lease.

That works in the scheduler's tests. But with `--full-memory --night-execution-time 20m --time-scale 1`, at least one of 44 pull requests had not ended
after 700 s. A team expedited only while its oldest campaign held more leases than the others. Nights that
start together get uneven shares, and without turnover a night with few leases or none limited its team's pull requests to as many. The scheduler's test of that case gave no lease at all.
A team may now always expedite half of its fair share.

Repeated with the bucket and `--duration 8m`, once on a loaded machine, all 57 pull requests ended within 143 s, and the burst's within 125 s. The first result came after 21 s at the median and 41 s at most, of which the build takes 15 s and the execution up to 15 s.
