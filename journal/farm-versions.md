# Versions of the farm's messages and stored data

## Problem

Messages, log entries and rows were postcard, which writes neither names nor tags, and they embedded the core's types.
A field more in `Coverage` or an oracle in the middle of `Oracle` would have made every store directory unreadable, or
worse, readable with other verdicts. The manual told users to create a new farm. Released nodes cannot be changed, and
during an upgrade they share a Raft log and snapshots with new ones.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A self-describing format for everything | Each pass record would carry eight field names, and version 1 would need a frozen copy of every message with conversions both ways. |
| Extensions after the postcard bytes, which released readers ignore | A nested field would have to move to the top of its message. It is used for one thing: the version byte after a peer message. |
| Rewriting the directory when a node starts | It takes time in proportion to the data, and the node could no longer send a snapshot to a released one. |
| One set of types, with fields that exist from a version on | Chosen. The version is a thread-local, because serde gives adapters no context. |

Core values are JSON inside postcard from version 2 on, except `Outcome::Pass`, which stays one byte: a pass record has the
same bytes in both versions. For version 1 they are converted by name, so no conversion lists their fields: at first to frozen copies,
and [later](engine-boundary.md) by the runner's layout.

A row has no room for a version tag, since any first byte is valid in version 1. The version is added to the seed of the
row's checksum instead, and a reader tries the newest first. So rows migrate when they change, and opening costs nothing.

Digests of inputs and failure groups are keys of rows and must never change. They use the bytes of version 1 if those
hold the whole value, and otherwise JSON without empty fields.

## Negotiation

A client posts to `/v2/rpc` and falls back on a bare 404. It remembers nothing, so it sends twice to a released node,
and cannot stay on the old version after that node's upgrade.

The leader enables a version with a log entry once each peer's latest message has stated it. A newer campaign is refused
until then. At first that was `unavailable`; the client then retried for 15 s, and its last error could be a follower's
"not the leader". A node that is known to be older now gives a refusal, and only a silent one gives `unavailable`.

A node raises `format_version` when it opens the directory, not when the version is enabled. The enabling entry reaches
its log before it is applied, and a released program would call that corruption. Going back costs a copy from the peers.

## Cost

`syncsim-farm-load throughput`, 3 nodes, 500 workers, 60,000 results a second offered, on a busy machine, alternately:

| | Results a second | CPU seconds of the leader | Of a follower |
| --- | --- | --- | --- |
| Release 0.1.0 | 59,244, 59,149, 59,178 | 8.8, 9.0, 9.3 | 4.5, 4.6, 4.9 |
| Version 2, with the scheduler of shrink-preemption.md | 59,189, 59,218, 59,380 | 9.8, 10.4, 9.0 | 4.9, 5.3, 4.8 |

The means differ by 8%, and the ranges overlap. JSON has 0.8% of a profile's samples. The peak rate was not measured.

## One previous version

With four versions, every program could talk to every other, and the checks built three old releases and audited an upgrade from each.
Two known issues existed only between generations. From version 5 on, a program works with version 4 and no earlier one.

| Code | Fate | Why |
| --- | --- | --- |
| The worker's conversion of newer verdicts for clients of version 1 | Deleted | A pending seed of such a campaign may now get one converted and one plain result. That is `nondeterminism` instead of `internal_error`, a harness error either way. |
| The survey of an old node's blobs in `farm status`; fallbacks for its progress, terms, blob probes and history markers | Deleted | Every supported node answers those requests. |
| The authority's handling of nodes without views | Deleted | It stops at such a node instead. That made the [leak of team names](bug-store-metrics-reads-other-teams.md) fixable. |
| The leader's checks of whether version 4 is enabled | Two remain: before every request, and before the removal of unused builds | A request enables it if no earlier one has. |
| The encodings of versions 1 to 3, and the state machine's branches for them | Kept | A stopped node's log has entries after its checkpoint, and each node has another checkpoint. They must be applied by the old rules, or the replicas diverge. |
| JSON at `/v1/rpc` | Kept | The manual's `curl` line uses it, and it costs nothing. |
| Campaign IDs without a key, the old default CPU timeout, no handler timeout in version 1 | Kept | Stored campaigns and output directories have them. |

Rewriting all rows once would remove the old encodings from the read path, but not from the program, since the migration needs them. It lost again for
the time that it takes.

A first idea was to enable version 4 as soon as a node leads, because it refuses older peers. But it refuses only their *responses*: in a farm of versions 3, 4 and 5,
the oldest node would still receive that entry and stop. So the negotiation is unchanged.

An operator who upgrades an old farm node by node loses nothing. Each new node stays in recovery and logs which peer is too old, the farm stops when the old ones lose their
majority, and it resumes with the last node, as after a power loss.

The known issue about a discard in an old campaign needed release 0.2.0. Its test now uses a store directory of that release, and observes the cause: the campaign's `checked_edit_count` falls to 0.
