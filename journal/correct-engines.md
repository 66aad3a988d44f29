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
