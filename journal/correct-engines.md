# Correct engines of other designs

## Problem

The oracles were developed against the reference engine, the templates and three libraries. All of them show an edit at once and
keep it on a disk, so an assumption that they share would go unnoticed until it blamed a user's engine.

## Method

Twenty designs were written from the user docs alone, without reading syncsim's source; the compiler's errors gave the API's
signatures. Each declares every edit kind and disables no check. Each ran 2,000 `quick` seeds on each of its models and 60 `release`
seeds on one. Another 24 combinations of their options and of the conflict policies ran those `quick` seeds. The last design,
`live_query_server_wins`, was written after reading the oracles. All 21 are in `tests/correct-engines`.

Failed seeds of 2,000 `quick`, before any fix:

| Design | Notes | Rows | Cause |
| --- | --- | --- | --- |
| `rebase`, `polling`, `hybrid_clock`, `debounced`, `truncation`, `compaction`, `long_backoff`, `update_wins`, `lazy_loading`, `gossip`, `peer_to_peer` | 0 | 0 | |
| `server_wins`, `last_writer_wins_rows`, `last_writer_wins_columns` | | 0 | |
| `validating` | 0 | 1 | The engine rebased a refused operation over a later one. |
| `coalescing` | 0 | 3 | The engine sent a recovered outbox without a sync. |
| `live_query` | 9 | 7 | False alarm 1 |
| `live_query_server_wins` | 1,196 | 770 | False alarm 2 |
| `memory_only` | 207 | 198 | False alarm 3 |
| `pessimistic` | 1,453 | 1,429 | False alarms 1, 3 and 4 |
| `silent_server_wins` | 2 | 0 | False alarm 5 |

The expected suspects were wrong: lazy loading, saves just within the `persistence_delay`, edits that reach the backend through a
peer, canceled creations and an hour of backoff all passed. The false alarms came from engines that show their own edits late, or
store nothing.

## False alarms

**1. A read before the process shows its own write.** Happens-before held that a process cannot read what it has overwritten, so it
attributed such a read to a concurrent write of the same value, and invented an edge. The `view` oracle allows exactly that delay.
Both now use one rule, in `oracle/view/own_edits.rs`. Dropping the inference altogether was rejected on paper: it is what orders
a value that one client toggles.

**2. A version that no read explains.** Under `PerRow` and `ServerWins` the harness computes a version from the read and the edit.
With a delayed read, the engine applies the edit to a newer version. Such an update now explains any final version, unless it was
superseded. It needs a read that differs from the author's previous version before that was due, which an engine with immediate
reads has only when a remote version arrives in that interval. Recording a second candidate version was rejected: with several
hidden edits there is one for each of their subsets that the backend may accept.

**3. A client without storage** failed `read_regressed` after a restart, although its contract had no `local` level. Excusing every
such contract would pass an engine that has a cache and saves it too late. So the client must also have stored nothing.

**4. A client that shows an edit only once the backend has it** failed `own_edit_missing`. Requiring only acknowledged edits of a
contract without `local` would pass an engine that shows pending creations and hides pending updates. So the 10 s timeout applies
from the first read that shows an edit without a message in between. The same engine then had 1 `vacuous_execution` in 4,000 seeds,
in which crashes took all 28 edits before any was visible.

**5. A chain of dropped edits.** Under `ServerWins`, an edit whose read equals the final version must be accepted. But a client
that replays a doomed pending edit on the newest version may read the same content, because that edit is a move or changes nothing
there. The backend drops both. An edit is now excused while an own earlier edit that the final version lacks may be in its
outbox. The `view` oracle had the same fault after a move that the backend refuses as a cycle (1 seed of 2,000).

## Effect on detection

Seeds of 1,000 `quick` that report a defect of `tests/verdicts` through happens-before. The earlier figures are those of
[happens-before.md](happens-before.md), whose plans differ somewhat.

| Defect | Before | After fixes 1, 3 and 4 |
| --- | --- | --- |
| `older_title_wins` | 439 | 445 |
| `repeated_title_dropped` | 232 | 230 |
| `former_child_refused_as_parent` | 27 | 31 |
| `removed_tag_never_returns` | 322 | 324 |
| `update_revives_note` | 40 | 41 |

## Limits of the round

One author wrote all designs, on one record type and three protocols. All use the key-value store and the Rust state machine API;
files, the async API and the other hosts were not covered.

# Second round: I/O patterns

## Method

Fifteen configurations were written from the user docs alone: thirteen of one Rust engine with a server-ordered log, a state-based
one in Python, and last-writer-wins rows in TypeScript. None disables a check. Each was to run 1,000 `quick` and 20 `release` seeds; a
smaller denominator is a campaign that its timeout ended on a loaded machine.

| Design | Failed `quick` | Failed `release` | Cause |
| --- | --- | --- | --- |
| Rebase with long polling; a connection for each poll, every second; lazy loading; an autosave every second through a rename; batches under a rate limit; a backend that evicts its cache; a 5 s poll that writes, for 30 or 60 minutes after an edit | 0 of 1,000 | 0 of 20 | |
| A pool of 64 that reconnects every 250 ms with jitter | 0 of 368 | 0 of 15 | |
| A pool of 32 that reconnects every 500 ms with jitter | 0 of 1,000 | 1 of 20 | False alarm 12 |
| A pool of 64, opened in turn by a poll every 3 minutes | 30 of 1,000 | 1 of 20 | False alarm 9 |
| A 500 ms poll for 15 minutes after an edit | 753 of 1,000 | 19 of 20 | False alarm 10 |
| A 1.5 s timer for each of 30 items | 99 of 877 | 8 of 20 | False alarm 11 |
| Python: state-based, files, a start of 20 s | 33 of 876 | 1 of 10 | False alarms 6 and 13 |
| TypeScript: wall clocks, `fetch`, a start of up to 20 s | 4 of 111 | 1 of 5 | False alarms 6, 7 and 13 |

The main suspect, `reconnect_loop` on a large pool with jitter, was wrong.

## False alarms

**6. A start that takes more than 10 s** failed `view`, although the docs let `startClient` wait for anything. The hosts now report the
start with `report_loading`, and the 10 s count from its end. Excusing any length was rejected: a client that cannot start offline
would pass. So the limit is the `persistence_delay`, and that defect now needs an outage of 2 minutes instead of 10 s.

**7. The timestamp of a queued edit.** `WallClock` used the time of the plan's step, but the engine reads its clock when it applies the
edit. A queued edit is now ordered with no other by the clock. A range of times was rejected, because the clock may jump in between.
Such an edit follows an empty read, so it is a creation, and only the items created during a start are checked less.

**8. Crashes that take every queued edit** were `vacuous_execution`. The test design for 6 found that in its 18th seed.

**9. A pool that needs more than 2 hours to fill** was a `connection_leak`. The growth must now continue beyond 256 connections or
for a day. Only a suspect pays for that time.

**10. Faster polling while the user is active** was `endless_activity` 2 minutes after the timeout. A control run cannot excuse it, as it
makes no edit. A timer that is not yet known as a poll now has 30 minutes. The cost is that a resend which gives up within that time passes.

**11. One timer for each item** counted as one timer that is too fast for any poll. Timers of 0.53 s or more now go to the control runs
if one for each edit explains their count. A client that only downloads polls as often; one that resends each edit does not.

**12. `memory_limit` after 33 million events.** Every connection attempt stayed in one vector. Beyond a million connections, the older
closed ones now keep only their two processes, 8 bytes. The seed passes within the same limit. Byte streams are not archived.

## Not fixed

**13. More than 256 MiB of effects in one handler** of a child process is an `engine_error`. Both engines rewrite a whole table for
each edit, and apparently applied thousands of queued edits at once in one `release` seed. That is wasteful but correct. The fix is to stream a
response's effects. In TypeScript the message is only `RangeError: Invalid string length`.

By the same rules, a pool above 256 connections and faster polling for more than 40 minutes after an edit still fail, and so do
timers for each item if the contract excludes the second control run. Those three were not run.

After the fixes, the engines of 9, 10 and 11 and the Python one, with `report_loading`, passed 300 `quick` seeds each, and the four
TypeScript failures pass. An engine that leaks one resend timer for each edit fails 96 of 100. With the fix of 7, 9, 10 or 11 reverted, its test in `tests/correct-engines` fails.

False alarm 13 and the three that were not run have been fixed since: a child sends its effects in parts, and
[leaks-and-late-activity.md](leaks-and-late-activity.md) has the others.

## A tie in virtual time

100,000 `quick` seeds of the reference engine from 12,000,000 on had one false `read_regressed`, which the previous commit of the oracle had too (seed 12,040,948). A slow sync
held back an edit and two messages, which then ran at one virtual time. The messages re-created the item. The oracle compared the times of the edit and of the first read of the new item,
took equal times for "read before", and required the edit. It now compares positions in the ledger.
