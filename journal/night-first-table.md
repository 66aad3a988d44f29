# Where the time goes at full size: the first table

Commit 2cd748d4, 2027-01-10. One run of each campaign, with 50,000 seeds that are each executed twice.

**Question.** Where does the time go on 1,000 workers when every seed passes, when a third fail, with the gate, and on an unmodified TypeScript engine
under faults? One machine cannot show whether the client or the leader limits the fleet.

**Method.** 1,000 single-job workers, each pinned to one core with its own cache, on 125 VMs of 8 cores; three store nodes of 4 cores; one client of 8 cores; a round
trip of 2 ms. The VMs have other tenants, their processors differ, and their traffic passes through tunnels that use their cores. A script read each machine's kernel counters and each worker's
metrics once a second, so times are within a second. They count from the start of `syncsim run`. The linked engines and their scenarios are not the project's own,
except for the reference engine.

| | Green | Red | Red with the gate | TypeScript |
| --- | --- | --- | --- | --- |
| Engine | Reference, 200 clients | Linked, three bugs, 120 clients | The same build, new seeds, its problems known | The template, `release` |
| Failures | 0 | 16,845 | 16,864 | 0 |
| Faults | None | None | None | 48 workers lose power twice, the leader once |
| **Wall time** | **66 s** | **88 s** | **Stopped at 173 s with 27% judged; about 510 s at its last rate** | **573 s** |
| Limit: the verdicts' CPU time on 1,000 cores | 61 s | 28 s | 27 s; 32 s with one baseline execution for each failure | 544 s |
| Wall time / limit | 1.09 | 3.2 | About 16 | 1.05 |
| First lease: half, 90%, last worker | 4, 4, 5 s | 4, 4, 5 s | 2, 2, 3 s | 4, 4, 7 s |
| Last execution: half, 90%, last | 65, 65, 66 s | 31, 31, 32 s | 29, 29, 31 s | 562, 565, 572 s |
| Last shrink: half, 90%, last | | 47, 62, 77 s | 47, 61, 85 s | |
| Analysis, or the gate | | 77 to 88 s | Unfinished on all workers | |
| Up to the 90% (to the stop, for the gate): computing | 96% | 74% | 37%; 13% after the last shrink | 98% |
| On disk; taken by the VM's host | 0.0%; 0.4% | 0.0%; 0.2% | 0.0%; 0.1% | 0.0%; 0.6% |
| Waiting | 4%, for the build | 26%, for the build and for the last shrinks | 63%, mostly for the client | 1.5%, for the build and after the faults |
| Sent by each worker, mostly the build | 19 MB | 45 MB | 8 MB | 30 MB |
| The leader | 2.1 cores, 12 MB/s | 2.3 cores, 22 MB/s | 2.0 cores, **260 to 430 MB/s** | 1.1 cores, 2.3 MB/s |
| The client | 2 CPU s, 105 MiB | 16 CPU s, 382 MiB | **7.5 of 8 cores, 17 GiB and growing** | 3 CPU s, 70 MiB |

The time spent sending was not separated from computing. That limit takes an execution's present cost as given. An execution itself is 1.7 to 5 times
the engine's own work.

**Why the last ones were last.**

- Green and TypeScript: one more execution. The machines were busy, so only a cheaper execution helps.
- Red: more work. 97% of the shrinks had ended after 42 s. The other 576 took until 77 s, each on one core, and from 62 s on 96% of the fleet was idle.
- The gate: waiting for others. One client derives and encodes every plan, and the leader relays it. It judged 37 seeds a second.

**Also seen in the red campaign.**

- 258 shrunk plans have more than 36 steps: the median has 3, p99 51 and the longest 696.
- The third bug has no problem of its own. It needs a crash of the backend, as 23 shrunk plans do. 20 of those were merged into the problem of 16,183 seeds that need a client's
  crash, and 3 into the second problem. Two of the 20 were replayed: they fail with the third bug alone, and pass with the first alone.

**What follows from it.**

| Night | The machines were | So the next change is |
| --- | --- | --- |
| Green, TypeScript | Busy | A cheaper execution. The farm has at most 9% left to give. |
| Red | In the tail | Shrinks that start while seeds still run, cost less, and spread a long search over idle workers. |
| Red with the gate | Waiting for one client | Triage on the workers, where a lease names a seed and no whole plan passes through the leader. |

The wrong guess was that the [green campaign](fleet-campaign.md) had settled the farm's speed. It measured the only kind of night in which
nothing follows the verdicts, and a stack with a known bug never has that night.

This table has no latencies of single requests. On one machine with 1,000 synthetic workers and executions of 0.3 s, a commit took 5 ms at the median
and 20 ms at p99.
