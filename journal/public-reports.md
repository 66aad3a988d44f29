# Twenty public bug reports

## Problem

The reference engine's bugs were written with knowledge of the simulator, so their detection rates say little about other bugs.

## Method

Twenty reports were taken from searches of public issues and pull requests, by topic and before any documentation was read. Each
mechanism became one condition in a server-ordered task manager, written from the documentation alone. It has two collections with
registers, a set, a counter and a list, every optional edit kind, a previous version, and every fault but `service_crash`. These
are reconstructions from the reports' descriptions, not the projects' code.

Each defect ran on `release`, in batches of 10, 30, 60 and 200 seeds, until a batch had a failure. One failure was shrunk.

## First attempt: 18 of 20

| Report | Mechanism | Result | Oracle | Steps |
| --- | --- | --- | --- | --- |
| [nextcloud/notes-android 353](https://github.com/nextcloud/notes-android/issues/353) | Leaving an open note saves its stale content | 7 of 10 seeds fail | `durability: missing_edit` | 3 |
| [owncloud/client 11229](https://github.com/owncloud/client/issues/11229) | A reconnect starts no sync | 7 of 10 seeds fail | `convergence: different_states` | 2 |
| [Fmstrat/ownnote 258](https://github.com/Fmstrat/ownnote/issues/258) | A sync deletes notes that were created offline | 9 of 10 seeds fail | `durability: missing_edit` | 2 |
| [medic/cht-core 8093](https://github.com/medic/cht-core/issues/8093) | Clients upload nothing again after a restore of the server | 4 of 40 seeds fail | `convergence: different_states` | 3 |
| [tursodatabase/turso 8129](https://github.com/tursodatabase/turso/issues/8129) | A restored client reuses sequence numbers, which the server drops | 3 of 10 seeds fail | `durability: missing_edit` | 3 |
| [firecore/InfuseSync 38](https://github.com/firecore/InfuseSync/issues/38) | After an interrupted handshake the server's checkpoint skips to the present | 8 of 10 seeds fail | `convergence: different_states` | 2 |
| [vlcn-io/cr-sqlite 271](https://github.com/vlcn-io/cr-sqlite/issues/271) | Peers ignore the creation of a deleted ID | 6 of 10 seeds fail | `convergence: different_states` | 3 |
| [Nozbe/WatermelonDB 1462](https://github.com/Nozbe/WatermelonDB/issues/1462) | A deletion misses a record that the same pull creates | 8 of 10 seeds fail | `convergence: different_states` | 3 |
| [couchbase/sync_gateway 927](https://github.com/couchbase/sync_gateway/issues/927) | Documents stay readable on a device after a revocation | Missed: 300 seeds pass | |  |
| [Aam-Digital/replication-backend 14](https://github.com/Aam-Digital/replication-backend/pull/14) | A revocation is stored as deletions, which a new grant does not undo | 3 of 40 seeds fail | `convergence: different_states` | 2 |
| [realm/realm-js 6603](https://github.com/realm/realm-js/issues/6603) | An old client discards its outbox when it meets a new server | 5 of 10 seeds fail | `durability: missing_edit` | 2 |
| [dmadan86/waves 923](https://github.com/dmadan86/waves/pull/923) | An old client's write drops the fields that it does not know | Missed: harness error | |  |
| [RatLoopz/sahidawa-india 4072](https://github.com/RatLoopz/sahidawa-india/pull/4072) | An error status counts as a completed upload | 3 of 10 seeds fail | `durability: missing_edit` | 2 |
| [boardsesh/boardsesh 5344](https://github.com/boardsesh/boardsesh/pull/5344) | A timed-out upload is never retried | 3 of 10 seeds fail | `convergence: different_states` | 2 |
| [memrynote/memry 2282](https://github.com/memrynote/memry/issues/2282) | Sequence numbers commit out of order, and cursors skip one | 4 of 10 seeds fail | `convergence: different_states` | 3 |
| [alphaonedev/ai-memory-mcp 2714](https://github.com/alphaonedev/ai-memory-mcp/issues/2714) | The cursor passes a row whose write failed | 1 of 10 seeds fail | `convergence: different_states` | 3 |
| [element-hq/element-web 18895](https://github.com/element-hq/element-web/issues/18895) | A full disk silently ends the sync loop | 1 of 10 seeds fail | `convergence: different_states` | 2 |
| [realm/realm-core 6191](https://github.com/realm/realm-core/issues/6191) | Concurrent list moves apply in different orders | 5 of 10 seeds fail | `convergence: different_states` | 6 |
| [TanStack/db 865](https://github.com/TanStack/db/issues/865) | A tab that is not the leader has no outbox | 1 of 10 seeds fail | `acknowledgement: late_acknowledgement` | 3 |
| [garden-co/jazz 2999](https://github.com/garden-co/jazz/issues/2999) | A client that was offline during a migration cannot open the new schema | 5 of 10 seeds fail | `engine_error` | 4 |

Without a defect the engine passed 300 `quick` and 60 `release` seeds, but only when its previous version lacked no field. Otherwise 123 of
the 300 were harness errors, so all defects but the one about unknown fields ran that way. The template of `syncsim init` did not
compile, because two merged changes each set `survived_faults`. No page described the schema model yet.

## The two misses

**Unknown fields.** The view log panicked on a creation without a register that an old version lacks. That was fixed meanwhile.
The defect now fails 11 of 40 seeds with `durability: missing_edit`, in 5 steps. The correct engine passes 1,000 `quick` and 60 `release` seeds
with that version.

**Data after a revocation.** A client was never read in a notebook that it had left.

| Option | Result |
| --- | --- |
| Always read it there | Rejected: some products keep a read-only copy on purpose, and engines may rely on not being read there. |
| Search its disk for the values | Rejected: a log keeps deleted values until its compaction, and so do SQLite's free pages. |
| The contract key `hides_revoked_notebooks`, and one read after settlement | Chosen. With the key, 5 of 40 seeds fail `isolation: revoked_item`, in 2 steps. |

The read precedes the recovery stage, whose restarts would hide a copy in memory.

## Retries of error responses

`reconnect_loop` counted only failed connection attempts. Counting error responses in the same meter cannot work: it takes 67 ms
between two failures for a pause, and a request's latency alone is often longer. A second meter measures the time from a response to the next
attempt. Each of its conditions excludes a correct client:

| Condition | Client |
| --- | --- |
| At least 64 immediate retries | One retry, whose request is delayed for 2 minutes |
| More than 16 for each backoff or edit | A library that repeats a request several times; a request for each edit |
| Three of four responses are retried immediately | Many independent requests, whose attempts follow another's response by chance |

An immediate retry fails 4 of 40 `release` seeds, in 2 steps. A loop that is slower than 16 times the client's other timers passes, and so
does one on a second connection that is already open.

## Reads after a restore of the backend

The `view` oracle excused every item from before a restore for the rest of the execution.

| Proof that a client will not discard its replica again | Result |
| --- | --- |
| One `backend` acknowledgement, as for `durability` | Rejected: a push can succeed before the pull notices the restore. |
| One new edit of another client | Rejected: a live channel can deliver it before a periodic checksum differs. |
| Each value may disappear once | Rejected: an interrupted download may start again. |
| Two such exchanges, `max_convergence_time` apart | Chosen. |

Edits that the backup lacked stay excused, because they return whenever their authors do. The proof is slow: a client that hides the old
items while it is offline fails 13 of 100 seeds of a two-hour scenario with only restores and outages, but 1 of 200 `release` seeds and
none of 1,000 `quick` seeds, most of which are too short.

With one restore stated for every `quick` seed, the task manager passed 4,000 seeds, and the reference engine had no failure in 66,000. One of
those was a false `vacuous_execution`: 112 edits had waited on a client that was revoked meanwhile, and counted as rejections. They no longer do.
