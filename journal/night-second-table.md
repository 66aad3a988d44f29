# The red night at full size, with triage on the workers

**Question.** With triage on the workers, does the reference engine's red `release` night on 1,000 workers take at most 1.5 times its limit plus 20 s, and 2 times plus 20 s with the
gate? What limits it: the leader, the client, the start or the tail? Do the loss of 30% of the workers and the leader, or 50 teams, change a conclusion or the time? One machine cannot
show that, because 32 cores never saturate the leader or the client.

**Method.** 1,000 single-job workers with 3,800 MiB, each pinned to one core with its own cache, on 125 VMs of 8 cores; three store nodes of 4 cores; a client of 2 cores; a round trip of 2 ms. The VMs have other
tenants, their processors differ, and their traffic passes through tunnels that use their cores. The figures are the product's own timeline, and the kernel's counters for the leader and the client. Each is one run.

    syncsim campaign submit --engine reference --scenario release --first-seed 9000000 --seed-count 50000 \
        --engine-option bug=backend_ack_before_write,compaction_deletes_snapshot,read_error_overwrites \
        --engine-option protocol_change=longer_backoff --known-failures known --baseline accepted
    syncsim campaign export ID --wait

`accepted` is a campaign of 300 seeds from 7000000 without the protocol change, and `known` has the files of its five problems. So the commit is harmless, but changes most traces.

## First measurement, at ea134324

16,563 seeds failed, and W was 0.106 s. The target with the gate is 41 s.

| | No fault | 304 workers lose power at 16 s, and the leader is killed at 22 s |
| --- | --- | --- |
| **Wall time**; with the export and the analysis | **150 s**; 159 s | **172 s**; 177 s |
| Limit | 10.6 s on 999 cores | 13.9 s on 730 cores |
| First task: half, 90%, last core | 1.3, 1.8, 3.3 s | 0.04, 0.05, 0.1 s (the build was cached) |
| Last execution | 16, 17, 18 s | 14, 14, 18 s |
| Last shrink | 21, 22, 61 s | 17, 24, 64 s |
| Last judgement | 32, 47, 150 s | 37, 54, 172 s |
| Up to the 90%: computing, sending, on disk | 63%, 1%, 0% | 70%, 3%, 0% |
| Waiting | 36%: 24% for a task, 5% for the store, 4% for a processor, 3% for a build | 27%: 17% for a task, 1% for a leader |
| CPU time for each failure: shrink, gate, baseline | 2.2, 6.0, 2.6 W | The same, and 5 minutes lost in all |
| The leader | 2 cores; 30 to 44 MB/s, and 65 to 100 MB/s for 35 s of the tail | |
| The client | 18 CPU s, 486 MiB | 18 CPU s, 430 MiB |

The shrunk plans, the problems with their statuses and counts, and the gate's tally were equal in both runs. The median plan has 4 steps, and 5 have more than 36.

**Why the last ones were last: more work, on one core.** At 51 s, 99.6% of the failures were judged. The remaining 100 s belonged to 72 thorough judgements, of which the last used 62 CPU seconds, or 600 W, on its own
worker while 900 others were idle. The five last shrinks took 27 to 45 s in the same way. The client, which set the end before, no longer matters: 2cd748d4 needed about 510 s, 7.5 cores and 17 GiB for a
similar night against the *same* build ([first table](night-first-table.md)).

**The harmless commit gave 9 regressions** and so exit status 1, besides 3,027 seeds to review. A rehearsal of 1,000 seeds had given none, so only the full size showed it.

**Wrong guess.** We expected the leader to limit 17,000 conclusions and the spread candidates. It had half of its cores left and held no election.

## Second measurement, at 0901df37

Between the two, thorough judgements of long plans got a budget, a gate got far fewer sample keys, a regression had to survive scaled durations, and the leader's budget for candidates fell from 32 to 12 MB/s. They
were not measured apart. The seeds are new: from 9100000, 9200000 and 9300000. W was 0.12 s.

| | With the gate | Without it | 2,000 seeds with the gate, beside 49 other teams' gated nights |
| --- | --- | --- | --- |
| Failures | 16,704 | 16,443 | 636 |
| **Wall time**; with the export and the analysis | **68 s**; 78 s | **60 s**; 67 s | **84 s**; 87 s |
| Limit | 12.1 s | 12.3 s | 24 s on a fiftieth of the fleet |
| Target | 44 s, **missed** | 38 s, **missed** | 68 s, **missed** |
| Last execution: half, 90%, last core | 19, 19, 20 s | 17, 17, 19 s | 66, 70, 72 s |
| Last shrink | 20, 21, 60 s | 17, 19, 60 s | 65, 71, 72 s |
| Last judgement | 29, 31, 68 s | | 74, 75, 84 s |
| Up to the 90%: computing, sending, on disk | 80%, 1%, 0% | 85%, 1%, 0% | 96% behind other teams' work |
| Waiting | 6% for a task, 6% for a processor, 4% for a build, 2% for the store | 6%, 5%, 0%, 2% | 2% for the store |
| CPU time for each failure: shrink, judgement | 2.0, 4.7 W | 2.2 W | 1.7, 6.0 W |
| The leader: cores; mean and highest second | 2.5; 35 and 137 MB/s | 2.5; 30 and 82 MB/s | 2.9 of 4; 37 and 50 MB/s |
| The client | 19 CPU s, 478 MiB | 15 CPU s, 436 MiB | 4 CPU s, 176 MiB |
| Plans above 36 steps | 8 | 9 | 0 |
| Regressions; seeds to review | **1**; 3,009 | | 0; 120 |

No run had an election. The 50 teams shared the same two builds, which spares the workers downloads that real teams would cause.

**The bulk is within its target, and about 50 seeds are not.** At 33 s, 99.7% of the failures had been judged. At 43 s, twelve shrinks still ran. The five last ones of each night used 29 to 53 CPU seconds on their own worker, which is up to 440 W.
Two of them had started in the first 5 s, so an earlier start would not help. These searches find no small plan, and spend their whole budget on samples that their own worker must derive.

| Next design | Expected effect |
| --- | --- |
| Idle workers derive the samples themselves, from the search's state | The sampling passes are independent, so the tail could fall to the chain of acceptances. See [spreading](spreading-searches.md). |
| Windows that find these plans | Tried after this run, in [cheaper shrinks](cheaper-shrinks.md). It shortened some of the first night's hard seeds and lengthened another, so the longest stayed. |
| A smaller budget for sampling | Rejected so far. It would buy time with larger plans. |

The analysis then adds 5 to 9 s, during which the fleet is idle. Most of it could run during the tail.

Among 50 teams the tail is 12 s, and the rest is work: the campaign's triage and analysis used 1.3 times the CPU time of its verdicts, because samples weigh more in a small campaign.

## Third measurement, at 8742fc0b

Idle workers now [derive the samples of a shrink](subsearches.md), and the analysis starts during the tail. The method is the same, with seeds from 9400000 and 9500000.

| | With the gate | Without it |
| --- | --- | --- |
| Failures | 16,536 | 16,519 |
| **Wall time**; with the export and the analysis | **129 s**; 136 s. Without one seed, 51 s. | **26 s**; 30 s |
| Limit | 12.7 s | 12.1 s |
| Target | 45 s, **missed** | 38 s, met |
| Last execution: half, 90%, last core | 20, 20, 76 s | 17, 17, 19 s |
| Last shrink | 21, 22, 76 s | 17, 18, 26 s |
| Last judgement | 30, 31, 129 s | |
| Up to the 90%: computing, sending, on disk | 79%, 1%, 0% | 87%, 1%, 0% |
| Waiting | 6% for a processor, 5% for a build, 4% for a task, 4% for the store | 5%, 0%, 3%, 4% |
| CPU time for each failure: shrink, judgement | 1.6, 4.2 W | 1.6 W |
| The leader's mean and highest second | 34 MB/s; 379 MB/s while it sent the builds, and 62 later | 36 and 77 MB/s |
| The client | 20 CPU s, 810 MiB | 15 CPU s, 604 MiB |
| Plans above 36 steps | 3 | 2 |
| Regressions; seeds to review | **3**; 3,018 | |

**Why the last ones were last.** Seed 9430587 is a livelock of 30 million events, whose execution takes 59 s, or 460 W. Its verdict came at 76 s, and its run on the baseline took 53 s more. That is the same chain as in [the night of Yjs](night-yjs.md).
The three shrinks that found no small plan ended at 43 to 47 s, and the other judgements by 51 s. The three false regressions led to [the translation of plans](gate-translation.md), which makes the one that we examined a review.
