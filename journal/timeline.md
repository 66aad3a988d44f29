# Where a campaign's time goes

## Problem

The first table of a night on 1,000 workers took a sampler on each machine and a script that merged the samples.
It had a resolution of one second, could not tell sending from computing or a repeat from a first execution, and no user could get it.
A summary had only `total_seconds` and `execution_cpu_seconds`.

The nights that matter are submitted by a job that then exits, lose the leader and 30% of the workers, and are exported later. The leader
may hold 5,000 campaigns, 10 million seeds each, and 10,000 workers.

## Where the events live

Only the last option was built. The figures of the others are calculated.

| Option | Why not |
| --- | --- |
| The client polls while it waits | A detached night has no client. |
| The leader aggregates in memory | It is lost with the leader. Each seed's cost takes 12 bytes, so 120 MB for each of the largest campaigns. |
| Each worker keeps its own totals, and sends them to each new leader | The lost workers' totals go with the leader, and those are the interesting ones. An export after the fleet has exited and the store has restarted finds nothing. |
| Costs in each `ResultRecord`, and a summary through Raft every 30 s | It is the most durable. But it changes the replicated state for data that no verdict needs, and the aggregation is fixed when the leader runs it: histograms in place of exact quantiles, and no later release can improve an old night's table. |
| Each worker sends its events to all store nodes | With 10,000 workers and a report every 5 s, each node gets 2,000 more requests a second, and the last events arrive after the campaign has ended. |
| One log for the farm, filtered for each reader | A pull request's five minutes on 2,000 busy cores are 3 million events of other teams to scan and hide. |
| **Events ride on the exchange; the leader appends them to a file for each campaign, and forwards the bytes** | Chosen. The leader keeps no history, the client's fold is a pure function, and the file is deleted with its campaign. |

Nothing is synced or repaired. Instead each chunk can be decoded alone, its counters of the fleet are cumulative, and the client merges the nodes' copies
and compares them with the durable count of results. A leader confirms events before a follower has them, so a worker keeps the last 5 s and sends them again after any failed request.

## Who measures what

Workers time tasks, because only they know the CPU time. Idle time was first meant to come from the workers too. That fails twice: an idle worker's
report waits in a long poll for up to 3 s, so it misses the export of a short campaign, and a worker that never gets a task would report to no campaign, although
a fleet that idles beside one busy machine is the case to find. So the leader integrates the state of every slot from the requests that it gets anyway.
The exact task times are subtracted first, and the leader's samples only apportion the remainder. The shares then add up even in a campaign of two samples.

- **Quantiles are over job slots,** not machines. They are the same on workers of one core, and a local run's two workers would make half, 90% and last meaningless.
- **A worker that is lost in mid-task is left out of the quantiles.** With 30% lost, "half had finished" would be the 29th percentile of the survivors. The first
  rule left out every worker that had left, which would have hidden the whole tail under `--exit-when-idle`.
- **The leader counts a silent worker until its timeout.** Correcting the counters made them decrease, and the chart would have had a hole of no cores. The departure is an event, and the client subtracts it.
- **A lease without a running task is "sending",** unless executions are missing. It is then "unrecorded", so that lost events do not pass for a slow network.

## Against the kernel's counters

`scripts/benchmark-timeline` on a quiet machine of 32 cores: 24 workers with a processor each, three store nodes, and `/proc/stat` every 100 ms. Three runs each.

| Campaign | Computing: timeline, kernel | CPU seconds: timeline, kernel | 90% finished: timeline, kernel |
| --- | --- | --- | --- |
| `quick`, 80,000 seeds | 97.3, 99.1%; 97.4, 99.5%; 97.5, 99.3% | 498, 508; 472, 482; 483, 492 | 21.3, 21.4; 20.2, 20.2; 20.6, 20.7 |
| `release`, 150 seeds, red | 81, 92%; 78, 87%; 78, 87% | 56.0, 62.8; 50.4, 57.0; 48.4, 54.9 | 2.9, 2.9; 2.7, 2.7; 2.6, 2.6 |
| `release`, 900 seeds, red; the leader and 7 workers killed together at 6 s | 89, 93%; 91, 94%; 88, 92% | 280, 295; 330, 346; 306, 319 | 16.1, 16.4; 19.1, 19.2; 17.9, 17.9 |

The difference is mostly 6.5 CPU seconds in which 24 workers download and start the build. The timeline has them as waiting for a build, which was 9 to 10% of the short campaign.
In the last one, 41, 20 and 0 of 1,800 executions had no event, because their workers died with the leader, and the gap said so. The mean cores were 19.26, 19.03 and 19.28, for 19.43, 19.19 and 19.30.

Three things were wrong at first, and only real runs showed them.

- Workers that died with the leader were not counted as lost, since no leader had timed them out, and they pulled the quantiles down (16.1 s for 16.4 s above). A worker that had a running or recent task and
  never reaches the next leader has now left. For that the leader records a task once when it is 2 s old; shorter ones are covered by the 5 s that a worker sends again.
- The shares said 3% waiting for a leader where the chart showed none: the workers had run on through the election. The remainder was apportioned once for the whole campaign, so the
  outage explained idle time at its start. It is now apportioned in 256 intervals.
- The chart had an unexplained hole between the export and the analysis. It was the wait for the sample of line coverage, which now is a phase. It takes 2.8 s after a detached campaign, and the analysis 2.4 s more.

## Cost

The host's speed drifted by 19% between runs, so the first comparison of wall times (22.2 s before, 20.7 s after) showed nothing. These are multiples of the same run's `execution_cpu_seconds`, for 30,000 seeds of `quick`.

| | Before | After |
| --- | --- | --- |
| Wall time of all cores | 1.112 to 1.122 | 1.095 to 1.108 |
| The workers' CPU time | 1.084 to 1.097 | 1.079 to 1.082 |
| The store nodes' CPU time | 0.0242 to 0.0275 | 0.0254 to 0.0264 |
| `syncsim-farm-load throughput`, 1,000 workers, 218,000 results a second: the leader's CPU seconds | 23.9 to 25.7 | 24.5 to 25.7 |
| The same with 10,000 workers, which saturate the machine: results a second | 54,000 to 66,000 | 62,000 to 67,000 |
| The leader's CPU seconds, and its peak memory in MiB | 55.8 to 56.7; 870 to 887 | 59.9 to 61.1; 928 to 936 |

The last row is 7% of the leader, which is 0.4 ms for each worker over the run. It has not been profiled.

## Two faults on the way

- **A campaign was `queued` while a worker executed it,** because the replicated state changes with the first record. Saving the first lease would cost
  a log entry and a new command. The recorder sees every lease, so the status and the list ask it.
- **`--timeout 5s` ended after 9.0 s with 10 million seeds.** The times of the files showed 3.5 s between `harness_errors.jsonl` and `revisions.jsonl`:
  `machines.jsonl` was read in 2,442 pages of 4,096 seeds, all but one of them empty. The verdicts already stopped at the last recorded seed. The store's pages of machines now skip
  blocks without a record, which helps older clients too, and the export reads its three lists concurrently. On a quiet machine a local `--timeout 3s` ended after 4.7 to 4.9 s, and now after 3.06 s. An export still takes time for the seeds that have ended.
