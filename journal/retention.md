# Retention

## Problem

Nothing expired. 50 teams with 50,000 seeds a night add 2.5 million verdicts and 50 builds a night, and the farm refuses campaigns once its disk is full.
Expiry is also the only operation that destroys confirmed data without a request, so every doubt must resolve towards keeping it.

## What "the last 90 nights" means

| Option | Why it lost or won |
| --- | --- |
| The last 90 campaigns | A team's pull requests push its nights out within a day. |
| Campaigns younger than 90 days | A leader whose clock jumps a year deletes everything, and a campaign that a clock at 1970 has stamped expires at once. A team that pauses for a quarter loses its results. |
| The same, confirmed by each node's clock | It fixes the first of these only for several nodes. |
| **The last 90 distinct dates among the team's submissions, in the order of their IDs** | It reads no clock. A burst is one date, and a wrong date costs one night. |

Pull requests at 200 an hour are 432,000 campaigns in 90 days, so they need shorter counts. Rules select them by label, and each rule counts its own dates.

## Nodes with different policies

All other settings are the leader's. For retention, one node with a stale file would delete data whenever it is elected.

| Option | Why it lost or won |
| --- | --- |
| A replicated policy that a command sets | It cannot differ, but it returns with a restored backup, and then expires the night that the restore was for. |
| The longest of the nodes' policies | Two ordered lists of rules have no simple maximum. |
| **Equal policies, confirmed by every node before each removal** | A difference or a dead node stops expiry, and `farm status` says so. |

A majority is not enough: the node that does not answer may be the one that is restarting with a longer policy.

## The commands

The leader decides, and `ExpireCampaign` checks again what can have changed: the summary is current, the campaign is not accepted, and no discard is unfinished.
It removes at most 2,048 rows, and the collector of deleted campaigns does the rest. Removing a row only adds a tombstone in memory. The cost comes at the next
checkpoint, and entries wait when that is 256 MiB behind, so the leader pauses 100 µs for each row.

A discard must mark exactly the expired campaigns in which the machine took part. The rows of coverage name machines, but only those of first executions.
So the leader reads all blocks and judgements page by page beforehand, and the command stores the set, at 8 bytes a machine. The summary's source digest
shows whether a record has arrived meanwhile.

An expired campaign answers lists with `InvalidRequest`. With `NotFound`, `run` would submit it again, also in released versions.

## The simulated year

`tests/farm-simulation/tests/retention.rs` runs 365 nights with a build of 32 KiB each on disks with 6 MiB of usable space, and keeps 9 in full and 30 as summaries. In six seeds, each with 79 to 93
power losses just after an expiry and a restore that lost 15 nights, the first node ended with 1.1 to 1.7 MB. Without a policy, the farm refuses night 140.

Two failures of the first version were the checker's:

- An export "changed" from 16 to 17 results, because a worker delivered a duplicate after the next night had ended. Each night now has its own fleet.
- A result that was confirmed after the expiry was "lost". An expired campaign ignores records, as a canceled one does.

Seed 8 of the workload with gates and a discard, which has no policy, once exceeded the 300 s for completion, with one lease at a time. Two guesses were wrong: the simulation's
limit of 8 removed rows, and a scheduler that leases too little after a discard. A trace of its jobs showed two draws that coincided:

- The only healthy worker had one job slot. The other three slots were the discarded machine's.
- In 5% of the seeds, every disk stays slow after the last fault. The log then advanced by 234 entries in 293 s, and the slot waited 1 to 2 s between tasks of 0.1 s, because a
  worker gets its next leases with the confirmation of its records.

With other draws the same seed ends after 46 s. Any change of the store's requests shifts the draws, so the combination can return with another seed. A worker that leases ahead
by the store's latency would keep its slot busy. That is not built.

It is low throughput, and no stall. With both draws forced and a timeout of two hours, all of 40 seeds ended without a violation. Of their 80 waits for a team's campaigns, the median took 41 s,
and two exceeded the timeout, with 333 s and 613 s. Unforced, none of 700 seeds reached it.

## Size

[Performance](../docs/performance.md#a-year-of-nights) has the figures for 45 and 112.5 million verdicts. A third run with 225 million, on a disk, was stopped after 830 s while it was still filling: one node saves about 165,000
verdicts a second from this tool, so the fill alone takes 23 minutes. A verdict takes about 155 bytes here, including failures, summaries and each machine's coverage.
