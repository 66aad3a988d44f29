# Task queues

The gate, the evidence for problems, hash-seed checks, diagrams and line coverage all executed plans on the machine of the command,
after the last shrink. A night with 1,000 workers then waited for one small CI machine, and a build of another platform was not
analyzed at all.

## Options

| Option | For | Against |
| --- | --- | --- |
| The gate is part of the campaign: the store creates a durable task for each shrunk failure | It needs no client | The known failures and the baseline can change without a new campaign (`campaign export`, a second `run`). A worker needs two builds for one lease, but build distribution and confinement are decided for one. It does nothing for `replay --farm` or the evidence. |
| One task judges a whole seed on a worker, and lives in the leader's memory | Few messages | The same two builds. A lost worker or leader loses minutes. A variant search of 400 plans and a shrink stay on one core. |
| **One task is one operation on one plan; the client runs the search** | One mechanism for every use. A lost task costs one execution. Searches spread over machines. | A round trip for each execution, and the gate pauses while no client runs. |

These were compared on paper only. The third won because the others need it too, for `replay --farm` and the evidence.

## Design

- **The scheduler does not know queues.** The leader presents a queue as a campaign whose seeds are task indexes, through the events
  that the state machine already sends. Fair shares, confinement, the chunk tree, lease expiry and the choice of a healthy machine for
  a rerun apply unchanged. A second scheduler would have had to repeat each.
- **Only conclusions are written to the log,** one row for each failing seed, so that a CI job that has lost its directory continues.
  After a leader change the client sees another `generation` and submits its pending tasks again.
  The queue's ID is a hash of the team, the client's key and the build, so it is the same, and the new leader adopts running leases.
- **A killed execution is a failed attempt, and a timeout is an output.** The first needs another machine, which only the leader can
  choose. The second needs the search's rule (`syncsim_runner::retry`), which must not depend on where the plan ran.
- **Local runs use the same tasks** on a pool of threads, without the local farm. That takes the cores that the farm's leases leave.

## What went wrong

- The simulation found a panic in its first 60 seeds: a queue was removed and created again under its ID while workers still held its
  leases, whose release then subtracted from a fresh counter. A campaign that a discard reopens had the same fault.
- An export of a finished campaign took three minutes in the test of the operations page. Its tasks waited behind the team's running
  campaign until each phase's limit of one minute. The analysis now runs on the command's machine after 10 s without a lease.
- "Every 16th failing seed is judged thoroughly" needs all lower verdicts, so nothing could be judged early. It is now every seed that
  is a multiple of 16. The first 32 failing seeds are judged again if lower ones appear.

## Measurements

`scripts/benchmark-night` on TinyBase without clock faults, 400 `quick` seeds of which a fifth fail, on 32 cores, three runs: the verdicts
took 32 to 36 s, and 95 s later only 54 of about 80 shrinks had ended. That is 55 core-seconds for a shrink, where twice the time of the
verdicts allows 13 for a failure's shrink, judgement and evidence together. Queues move work to idle cores, and do not reduce it. This was
before candidates ended after the failing stage.

A task's round trip through a loopback farm took about 10 ms on a loaded machine. That is nothing beside a real stack's execution, but
a linked engine's gate is faster on local cores than on a few workers. A lease has one task; several would amortize it.

`--timeout 5s` with 10 million seeds took 21 s and wrote 1.7 GB of `pending` lines. Without those lines, and without listing seeds beyond
the last record, it takes 7.9 s and writes 66 MB with the unfinished farm's data. Two of those seconds are left to the analysis.

## A gate beside a long campaign

30 gated `quick` seeds took 19 s on two idle slots. Beside a `release` campaign, no seed was judged in 60 s. A search submits its next task only after the last output, and by then
the slot had a lease of a second, often a prefetched one. A regression needs about 550 such tasks.

| Option | Verdict |
| --- | --- |
| Predict candidates whenever a round trip is slow | Not built. It helps only shrinks, and adds load to a busy farm. |
| Run the plans on the client | Not built. It may have another platform. |
| Keep the slot idle for up to 50 ms, and prefetch nothing behind a queue's task | Chosen. The same campaign took 46 s with half of the slots. |

All three runs were on a loaded machine. A task in a shared slot, beside executions of minutes, still waits for its worker's next request, up to 100 ms.
