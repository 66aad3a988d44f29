# The red night of a published stack

**Question.** Does a night of Yjs, in which a known bug fails a third of the seeds, end within 1 + 3 f times its limit, plus 20 s and its longest seed? Is a new bug of 1 seed in 200 shown early, as a regression, and does
a harmless commit add none? On one machine such a night takes four hours, and has no fleet to lose.

**Method.** 5,000 `release` seeds of adapters/yjs, with the three patches of its `night/`. The baseline has only the first patch, and the one known failure is from 100 other seeds of it. 256 single-job workers of 3,800 MiB ran on 32 VMs of 8 cores,
with three store nodes and a client of 2 cores. The VMs have other tenants, and their processors differ. Two were preempted singly, and ten more between minutes 6 and 9: half with a drain and half by a power loss. Each came back after 60 or 90 s with an empty cache.
Idle VMs were removed during the tail, so the limits below use 250 cores and not the timeline's mean. Each night is one run, on other seeds.

    syncsim campaign submit --engine night.build --first-seed 700000 --seed-count 5000 --known-failures known --baseline baseline.build
    syncsim campaign export ID --wait

The first night shared its fleet for two minutes with another team's campaign of 2 core-hours.

| | 6c178437, seeds from 700000 | 8742fc0b with `--code-sharing by_plan`, from 710000 |
| --- | --- | --- |
| Failures | 1,925 | 1,905 |
| Mean execution; the longest | 21 s; 23 minutes | 15.5 s; 14 minutes |
| Limit | 14.1 minutes | 10.2 minutes |
| Target | 54 minutes | 37 minutes |
| Last execution: half, 90%, last core | 20.4, 20.5, 28.7 minutes | 15.4, 15.6, 29.3 minutes |
| Last shrink | 20.6, 20.8, 28.8 minutes | 15.5, 15.9, 29.4 minutes |
| Last judgement: half, 90% | 28.0, 33.7 minutes | 21.6, 22.8 minutes |
| 99% of the failures judged | 35 minutes | 24 minutes |
| **The end** | **Stopped at 53 minutes, with 4 judgements left** | **54 minutes**, with status 1 |
| Up to the 90%: computing, sending, on disk | 81%, 0%, 0% | 89%, 0%, 0% |
| Waiting | 12% for a task, 3% for a processor, 2% behind other work, 1% for a build | 4%, 4%, 1%, 1% |
| Core-hours: verdicts; shrinks; baseline; masked failures; the rest of the gate | 58.8; 3.4; 16.1; 28; 2.3 | 42.5; 2.9; 14.5; 20.2; 1.5 |
| Core-hours repeated; lost | 3.1; 3.1 | 5.0; 1.9 |
| Verdicts and triage over the verdicts; 1 + 3 f | 1.85; 2.16 | 1.92; 2.14 |
| The new bug: shrunk to 3 steps; called a regression | 2.5; 10.3 minutes | 2.0; 9.1 minutes |
| Regressions, all in one problem of the new bug | 69 | 68 |
| Failures to review | 100 | 99 |

The first night's core-hours and counts are from an export at 43 minutes, when 7 judgements were left. The regressions include the extra plans that the new bug fails. The failures to review are a second symptom of the known bug,
which the 100 seeds had not shown. No night had an election.

**The CPU time meets the target, the new bug is shown in the first quarter, and the wall time misses.** The bulk ends at 2.2 to 2.4 times the limit, and a handful of judgements then take as long again.

## Why the last ones were last

**First night: small seeds with large extra plans.** Five of the last eight judgements belonged to seeds of 4 to 10 s. Each had drawn an extra plan of 15 to 28 minutes, which the scheduler cannot foresee, and had therefore started late.

| Rule for the seed of an extra plan | Verdict |
| --- | --- |
| Any seed | The cost of a judgement is unrelated to that of its seed. |
| Never a large one | It would remove the tail and half of the cost, but also every extra plan with many clients. |
| The seed with the closest size | The largest seeds would get chains of four times their own duration. |
| **The largest eighth only for large seeds, and no larger than their own** | Chosen. There are as many large plans as before, but fewer of the very largest. |

The size is the expected number of deliveries. Below its top eighth, the longest of that night's seeds took 74 s, against 534 s below the top eighth of the number of clients. From those seeds' costs, the rule lowers
the mean extra plan from 21 to 16 s (calculated). Its effect on finding masked bugs was not measured; the planted one does not depend on size. In the second night the ten costliest judgements all belonged to seeds of 73 s or more.

**Second night: chains of one large seed.**

- Seed 712369 lost its first execution to a preemption after 7 minutes. It then took 10 minutes with shared code, 14 more in separate contexts because it had failed, and 19 for its judgement. The last three follow one another,
  although 90% of the fleet was idle from minute 23. With shared code, a failing long seed is thus slower than without.
- Seed 710084, of 3.4 minutes, is a sample. Its thorough judgement executes the whole plans of its first judgement again, and then its remainders, one after the other. That took 37 minutes, and set the end.

| Next design | Expected effect |
| --- | --- |
| Start a long seed's baseline beside its own executions, once workers are idle | The longest chain falls from two or three executions to one. |
| Give a thorough judgement the results of the first, and run its remainders on idle workers | A sample's chain falls from about ten executions to two. |
| Choose the samples of known failures among small seeds | The same gain at once, but no remainders for large plans. |
| Durable snapshots | They would have saved 7 minutes of that seed, and 2% of the CPU time. |

**Projection to 50,000 seeds on 1,000 workers (calculated).** The second night's 88 core-hours become 53 minutes, and the first night's 115 become 69, against the target's 90. Chains that start with the night would end within that. But the longest of
50,000 seeds is longer than these, and a late sample still adds its whole chain.

**Wrong guesses.** We expected the longest seed's verdict to set the end, and shrinks to be the costly part of triage. A shrink cost 0.3 W. The time left was useless in the tail, where it grew with the elapsed time. [It now follows each seed's chain](time-left.md).
