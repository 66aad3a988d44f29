# Shared slots: a short campaign beside long executions

## Problem

Shares were enforced only when a slot became idle. A 1.2 s campaign took 88 s beside another team's 90 s seeds. Behind its own team's
campaign it waited for all of that one's seeds, because a team's campaigns ran in order. So did its shrinks and its gate.

## Getting a core

| Option | Verdict |
| --- | --- |
| Revoke a long lease, as for a shrink task | Throws away up to 90 s of work for each slot, and a seed of 10 minutes might never end. |
| Keep one slot in eight idle | Costs 12% all night, for a campaign that may never come. |
| Pause the long execution with `SIGSTOP` | Frees the core but not the memory. A guest could see `EINTR` or `SIGCHLD`, and a worker that is killed would leave stopped processes. |
| Lower the long execution's priority | An unprivileged process cannot raise it again. |
| Run beside it | Chosen. Each gets half of the core, which is the short campaign's fair share anyway. It needs no signal, so it cannot change a result. |

These were judged on paper. The worker decides how many such slots it has, because only it knows when its jobs started and how much memory
is left. The leader decides who gets them. A second campaign of long seeds gets none: both would run at half speed with twice the memory,
and a short one would then find no slot. Whether a campaign is short is unknown until a task has ended, so it is presumed short for one
slot in eight, and its estimate grows with the age of its first lease.

A lease carries no mark for a shared slot. The worker starts any waiting lease beside a long job of another campaign. That also frees a
lease that was prefetched just before the job ahead of it proved long. A worker no longer asks to prefetch for a slot with a long job.

A busy worker asks once a second. The two executions of a seed go to different machines, so the last ones would wait for a heartbeat. A
worker that has used a shared slot in the last 2 s asks every 100 ms.

## Order within a team

| Option | Verdict |
| --- | --- |
| Equal shares for all campaigns | Two equal campaigns both end at the time of the second. A team with 128 campaigns would have 128 builds on each worker. |
| Least remaining work first | A stream of small campaigns starves the nightly one. |
| The oldest, but half of the slots for campaigns with under a quarter of its work | Chosen. Equal campaigns still run in order. |

A task queue is always short, since its length is unknown and a client waits for each task. A shrink task counts as 50 executions. This
changed one behavior: a campaign with only a few shrinks left used to lose all its slots to a later campaign of a million seeds.

## Result

On 200 cores that Hocuspocus filled, 100 `quick` seeds had their verdicts after 0.3 to 1.5 s, in six runs of either team. The command
took 2.6 to 5.5 s, with its upload, analysis and export. No long execution was revoked.
