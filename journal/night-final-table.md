# The nights with parallel chains

**Question.** Single seeds set the end of [Yjs's night](night-yjs.md) and of [the reference engine's](night-second-table.md). Do both nights meet their targets now that idle workers run
a long seed's baseline and a judgement's predicted plans? One machine cannot show that, because the longest of a few hundred seeds is short, and 32 cores are never idle enough.

Both ran at de5d2d39, with the methods of those two entries and the differences below. Each figure is one run. The VMs have other tenants, and their processors differ.

## Yjs

5,000 `release` seeds from 720000, with the default settings, so without shared code. 320 workers ran on 40 VMs. Two VMs were preempted singly, and twelve more between minutes 7 and 11: half with a drain and half
by a power loss. The one known failure is from 24 other seeds.

| | |
| --- | --- |
| Failures | 1,921, so f = 0.38 |
| Mean execution; the longest | 22 s; 19.3 minutes |
| Limit | 11.8 minutes on 317 cores |
| Target | 45.1 minutes |
| **The end, with the report** | **42.3 minutes**, with status 1 |
| Last execution: half, 90%, last core | 16.3, 16.4, 30.6 minutes |
| Last shrink | 16.4, 16.5, 22.6 minutes |
| Last judgement | 21.0, 22.0, 42.2 minutes |
| 99% of the failures judged | 22.7 minutes |
| Up to the 90%: computing, sending, on disk | 92%, 0%, 0% |
| Waiting | 3% for a processor, 2% for a task, 2% behind other work, 1% for a build |
| Core-hours: verdicts; shrinks; baseline; masked failures; the rest | 62.3; 3.1; 16.0; 20.5; 1.3 |
| Core-hours repeated; lost | 2.4; 3.5 |
| Verdicts and triage over the verdicts; 1 + 3 f | 1.66, or 1.75 with repeated and lost work; 2.15 |
| The new bug: shrunk to 3 steps; called a regression | 2.7; 4.1 minutes |
| Regressions, all in one problem; failures to review | 68; 110 |
| Estimates of the time left within a factor of 2, after the first tenth | 191 of 221 |

The CPU times omit the plans that a judgement has started on idle workers and not used.

**The night meets its target, by 6%.** It is still 3.6 times its limit, because the target allows for the longest seed. The earlier nights had other seeds and 256 workers, so the comparison does not isolate the new designs.
They took 53 minutes and more, and their last judgements ended 30 minutes after 99% of the others. Here that took 19.

**Why the last ones were last.** Seed 720425 lost its work to a preemption, and its 19 minutes began again. Seed 724541, of 11 minutes, also lost an execution. Its judgement began at minute 20 and took 22 minutes.
That is two of its executions in turn, with whole plans on two other workers. The longest judgement of the second night took eleven.

**Projection to 50,000 seeds on 1,000 workers (calculated).** The 109 core-hours become 66 minutes, against a target of 100. A late chain like that of seed 724541 would add 20, and the longest of 50,000 seeds is longer than these.

## The reference engine

The baseline's campaign had two problems, so there were two known files and not five. The store ran on other VMs than before, and its leader used 3.1 of its 4 cores, about one of them for the network's tunnel.

| | Gate, seeds from 9600000 | The same at 9b9aba30 | Gate, from 9400000 | No gate, from 9700000 |
| --- | --- | --- | --- | --- |
| Failures | 16,450 | 16,450 | 16,536 | 16,524 |
| **Wall time**; with the report | **63 s**; 71 s | 56 s; 63 s | **189 s**; 199 s | **36 s**; 43 s |
| Limit | 14.8 s | 14.4 s | 14.3 s | 14.6 s |
| Target | 50 s, **missed** | 49 s | 49 s, **missed** | 42 s, **missed by 1 s** with the report |
| Last execution: half, 90%, last core | 24, 24, 25 s | 23, 23, 25 s | 21, 21, 76 s | 21, 22, 25 s |
| Last shrink | 29, 29, 48 s | 26, 27, 44 s | 26, 27, 76 s | 24, 25, 36 s |
| Last judgement | 40, 41, 63 s | 37, 38, 56 s | 39, 40, 189 s | |
| Up to the 90%: computing, sending, on disk | 70%, 3%, 0% | 73%, 3%, 0% | 72%, 3%, 0% | 74%, 3%, 0% |
| Waiting for the store; for anything else | 16%; 11% | 14%; 10% | 19%; 6% | 18%; 5% |
| The client | 21 CPU s, 858 MiB | 17 CPU s, 813 MiB | 25 CPU s, 860 MiB | 16 CPU s, 566 MiB |
| Regressions, all false; seeds to review | 2; 2,964 | 2; 2,964 | 1; 3,020 | |

The first two columns had the same VMs and engine. All their failure files, problems, statuses and counts are equal.

**The new designs gain nothing here, and may cost 7 s.** These executions are shorter than the delay of a queue. Three things stand in the way:

| Obstacle | Measurement | Next design |
| --- | --- | --- |
| The leader is nearly saturated. | Workers waited for it 14% to 19% of the time, with either commit, against 4% on the earlier VMs. | A cheaper exchange, or more cores for the leader |
| One hard shrink and then its judgement | Seed 9647689 took 20 s to shrink, and seed 9615921 13 s to judge. The gate's last 10% of the cores ended 22 s after the others. | None is known that keeps the plans as small. |
| The precomputation misses a long seed that shares its lease. | Seed 9430587 and three neighbors stayed pending until 71 s, and only a lease with one pending seed counts as long. Its hedges got the same range. | Hedges of one seed each |

That seed's judgement then took 113 s, against 53 s in the earlier night. Alone on one machine it takes 55 s with either commit. We suspect a slow VM, and have not shown it.

**Wrong guesses.** We calculated 85 s for the night of seed 9430587, from a campaign of 240 seeds whose leases were too small to show the shared lease. We also took the waiting for the store to be a cost of the new queues,
until the older commit showed it too. [The translation of plans](gate-translation.md) was to remove the false regressions, and left three.
