# Process crashes, power losses and pairs of faults

## Problem

Every crash committed what survived it. An engine that served recovered writes without syncing them passed every seed,
and `examples/sqlite-rows` was such an engine. A backend that answered before its sync passed too if its clients sent their
edits again, because that needs a backend crash and then a wipe of that author. Absences ended at 60 days, so a purge of
tombstones after 90 days was almost never reached.

## The crash model

`keep` was already documented as "only the process dies", so it became the process crash, and the other three modes the
power losses. A new step kind was the alternative. It would have left every saved plan and hand-written test with a crash
that no machine has.

Two holes appeared once writes stayed unsynced:

- A power loss did nothing to a node that was down, although that is when its page cache is most exposed.
- Two crashes armed for the same effect fired together, and the second was discarded. That is the usual case for a pair
  whose first trigger fires late, so the power loss now stays armed for the next process.

SQLite recovers a commit from an unsynced WAL, or from an unsynced truncation of its journal, without a sync. A checkpoint
at the start repairs only the first case. One committed write repairs both, so the example does that.

## Pairs

| Option | Result |
| --- | --- |
| New scenario keys for pairs | Existing scenario files would never get one. |
| Extra faults beyond the counts | A file would no longer get the faults that it states. |
| A third of the aimed faults form pairs, within the counts | Chosen. |

The cost is that single faults become rarer. With the first version, `ack_before_sync` fell from 13.4% to 8.7% of `quick`
seeds, because a crash at the start of a sync precedes the acknowledgement. A quarter of the second crashes now follow the
next acknowledgement or message, which is also where a recovered write is promised.

A restart during an outage is a pair too: online, a client downloads again what it had failed to store.

## Absences

Raising the presets to 2 years and the absences to a year found the 90-day purge in only 5 of 1,000 `quick` seeds: an
absence of random length seldom covers the pause in which the time passes. Aiming it at the longest pause changed nothing
(3), because the client seldom missed a deletion. Starting it at a peer's deletion gave 8. The rest was the log-uniform
duration, of which only 13% exceeded 120 days. A list of ten durations with three long ones gave 19.

| Option for the backend in a pause | Result |
| --- | --- |
| Keep running | A 100 ms tick costs 6 million events a week. |
| A step that pauses it | The shrinker tries to remove it, and that candidate runs for a year. Saved plans lack it. |
| Defer only short timers | A lease that is renewed every 10 s would expire after an hour. |
| Pause after 1,000 timers without a running client | Chosen. A daily job stays exact, and a week with the tick costs under 30,000 events. |

A fixed-rate interval makes up for the pause with timers of no delay, which looks like an endless loop. As many of them as
the pause has skipped are exempt from the limit on causal chains and from the idle budget.

## Failure rates

Failing seeds of the first 1,000 of `quick`:

| Defect | First version | Final |
| --- | --- | --- |
| The backend does not sync what it recovered | 12 | 39 |
| It answers before its sync, and clients send their edits again | 20 | 19 |
| It purges tombstones after 90 days | 5 | 19 |
| It truncates what a wiped client needs | 1,000 | 1,000 |
| No heartbeat and no keepalive | 14 | 9 |
| A checkpoint interval beyond the persistence delay | 1 | 6 |

The earlier bugs keep at least 0.8 of their rates on both presets. `ack_before_sync` went from 13.4% to 14.3% of `quick`, and
the largest decline is `retry_loop` on `release`, from 59% to 48% (12 of 25 seeds).
