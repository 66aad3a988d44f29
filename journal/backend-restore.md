# Restoring the backend

## Problem

A restore is the first fault that destroys edits which were acknowledged `backend` and which other clients have seen. The oracles must
excuse exactly those, without knowing when a client notices.

## What proves that a client has noticed

Under `reset`, an author's edits are required from its first `backend` acknowledgement after the restore. Taken literally that fails
correct engines in three ways, all found by reasoning before any run:

| Case | Rule |
| --- | --- |
| The old backend's response is delayed, or waits in a suspended client's inbox | Only the acknowledgement of an edit that was made after the restore counts. |
| An engine resets each notebook, or each tab, by itself | The proof holds for one process and notebook. |
| The client is then restored from its own backup, with the old cursor | It holds for one disk. |

Until that proof, each edit has a `replica_generation` of its own, under both policies, because a client may discard its replica
between any two. The `view` oracle excuses items from before the restore for the rest of the execution: a client that never edits
never gives a proof. (A later proof, which needs no edit of its own, is in [public-reports.md](public-reports.md).) That costs detection, so four in seven seeds that select the fault have no restore.

## A false alarm

One `quick` seed in 40,000 failed `model: resurrected_value` on the correct engine. Client 0 adds a tag, client 1 removes it, and
client 0 adds and removes it again. The restore loses the removal of client 1, which was revoked. In an observed-remove set, the second
removal cancels only the second addition, so the tag returns. No earlier fault could lose an edit that a surviving edit had observed.
A shared tag may now be present if a restore can have lost any removal of it.

## How the engine learns of it

`Context::get_restore_count` is the epoch that an operator raises. It is optional: `delta_sync` in `tests/correct-engines` gives each
commit a random tag and detects a restore from the cursor alone, under both policies.

## The reference engine

Its document assumed causal delivery, and both its clients and its backend compact their logs.

| Option | Result |
| --- | --- |
| Merge whole documents | Rejected: the counter is a sum and spans have no origins, so it would be another CRDT. |
| Clients keep the whole log | Rejected: one that got a snapshot does not have it, and compaction is what two bugs test. |
| The backend holds an operation until its dependency arrives | Rejected: the dependency's author may have been wiped, and the acknowledgement would never come. |
| Clients keep their own operations, and the document makes early ones wait | Chosen. Waiting operations are indexed by what they lack, so a reupload is not quadratic. |

Decoding the kept operations takes about 1% of the samples of `release` seeds, and the waiting ones 0.1%.

## Figures

With restores, revocations, tabs, storage errors, upgrades and services, the reference engine passed 32,000 `quick` and 400 `release`
seeds; 8,000 and 200 of them with `backend_restore_count = 2`. Both designs of `delta_sync` passed 4,000 such `quick`
seeds under each of the three deletion policies.

Earlier bugs that need rare timing are found as often as before, on 400 `release` seeds each:

| Bug | Documented before | With all new faults |
| --- | --- | --- |
| `ack_before_sync` | 37.3% | 41.5% |
| `backend_ack_before_write` | 9.9% | 13.5% |
| `compaction_deletes_snapshot` | 8.1% | 10.8% |
| `move_cycle` | 10.4% | 15.0% |

The three new bugs, on 150 new `release` seeds each. Every shrunk plan passes on the correct engine.

| Bug | Failing seeds | Shrunk | Median steps | Most steps |
| --- | --- | --- | --- | --- |
| `grant_skips_backfill` | 45 | 30 | 2 | 2 |
| `restore_not_reuploaded` | 24 | 24 | 2 | 3 |
| `error_response_drops_batch` | 38 | 30 | 2.5 | 7 |

The first form of `grant_skips_backfill` also skipped the client's own pending operations, which it then pushed for ever. Half of its
failures were livelocks that hid the defect that it stands for, so it now needs an empty outbox.
