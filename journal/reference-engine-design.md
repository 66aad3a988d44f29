# The design of the reference engine

## Problem

One engine has three jobs: it is the example that users read, the subject of every false-alarm
campaign, so it must survive every fault kind, and the host of 17 bugs. The first version passed 5,000
seeds of `small.toml`, 48 of `full_scale.toml` and 300 of `release` on its first run, and a later one
12,000 of `release`, so no false alarm had to be assigned to engine, model or simulator.

## Identity under wipes and restores

| Option | Verdict |
| --- | --- |
| (client ID, stored counter) | Rejected: a wipe or restore reuses IDs. |
| The simulator's edit ID | Unique, but no real engine has one. |
| A 32-bit random author, so that an ID fits in 8 bytes | Rejected: 260 starts collide in 8 of a million executions (calculated), a false alarm in one campaign of three. |
| A 64-bit random author for each start | Chosen. |

There is no sequence number. Every push starts at the oldest unconfirmed operation, so the backend
always holds a prefix of an author's operations, and the latest timestamp deduplicates. The echo of an
operation in the log is its acknowledgement, which removes the state "acknowledged but not yet seen".

## Keeping the bugs out of the example

| Option | Verdict |
| --- | --- |
| A condition at each site | The first draft. It passed the bug set through the CRDT, the connection and the backoff. |
| A trait of hooks with correct defaults | Not built: 17 hooks are as much clutter, and they hide the correct line. |
| A wrapper around the client that rewrites its inputs and state | Chosen for 11 bugs. The other 6 stay one condition each. |

A skipped operation is rewritten into one without effect, so the cursor still passes it. The document
ignores an operation whose note or anchor is unknown. Failing there would be more defensive, but
`engine_error` would then catch nearly every bug first and leave the other oracles untested.

## A bug that fed itself

`duplicate_applied` took 16 s and 1.4 GB on one seed of `full_scale.toml`. Each page of a catch-up pushed
the outbox again, and with the bug each push lengthened the log that was being caught up. The waste
was the correct engine's too. It now pushes nothing while it is behind, and with the bug an execution
costs 680 ms beside 658 ms without.

## Tuning the rare bug

The target is under 1 seed in 2,000 yet within 50,000. Guessing would have cost minutes for each
candidate, so one bug-free campaign of 12,000 `release` seeds recorded nine conditions at every
snapshot that met a non-empty outbox, and their conjunctions were counted afterwards.

| Condition at the arrival of a snapshot | Seeds |
| --- | --- |
| An edit is being synced | 2,325 of 12,000 reach it |
| The snapshot answers an earlier request | 198 of 12,000 reach it |
| Both, as a bug | 24 of 30,000 fail |
| Both, during a retry, as a bug | 2 of 30,000 fail |
| Both, during a retry or with a page waiting (chosen) | 6 of the 24 above: about 1 in 5,000 |

The wrong guess was that one race would be rare enough. Swarm variation makes a sync take seconds in
some seeds, and then "during a sync" is common.
