# One happens-before relation

## Problem

Causality was one link: from a write to the write whose value its author had just read, and only if no other write had that
value. Three defective engines therefore passed all or nearly all of 1,000 `quick` seeds: one lets a client's older title replace
its newer one, one drops a value that occurred before, and one refuses a valid move, which any past move excused.

## Options

| Option | Result |
| --- | --- |
| Link a read to the latest write of its value | Rejected on paper. It orders concurrent equal writes. |
| Program order for every edit of a client | Rejected on paper. A crash can remove an edit from the device while a message carries it. |
| Infer the engine's tie-break from reads (the reader knew A and then saw B, so B wins) | Rejected on paper. A multi-value register may show A again once B is overwritten. |
| A vector clock for each write | Rejected on paper. Its size is the number of process starts, which has no useful bound. |
| A bit set of ancestors for each write, derived at the end | Chosen |

The relation is derived at the end because it depends on the ledger: a rejected or optional write does not rule out a read of what
it replaced. It is derived only for a register whose final value is not that of its last write, or when a move or deletion needs
it. During the execution a read costs one lookup for each register that has been written twice.

A read of a repeated value has several explanations. Those whose replacement the process knew are dropped (for its own replacement, see
[correct-engines.md](correct-engines.md)), and the process learns
the intersection of the rest. So two clients that toggle a value in turns are totally ordered, and two equal concurrent writes are not.

A set keeps the latest 4,096 writes, so a register with a million writes needs linear memory. A stale value is still found,
because its nearest successor is almost always within that distance.

## Decisions that were not obvious

- **A write that changes nothing for its author supersedes nothing.** Libraries skip such writes. It still explains a final value.
  It also carries nothing across a restart: what its author had read may never have reached the disk.
- **An absent tag and an absent parent say little.** Yjs shows nothing while an overwrite waits for a gap, so every write that the
  reader does not know also explains an absent tag. A parent of none may stand for any move, and gives no edge.
  It does show a process that knew a move that some other move has replaced it. If all candidates are required and effective, the
  known move excuses no cycle. A first version asked whether the known move was avoidable, which the refused move itself made true.
- **Moves use one edge across items.** A move excuses a cycle unless the author of the refused move knew an effective move that
  superseded it. Whether that one was effective is decided the same way. Also dropping later moves whose author knew the refused one
  was rejected: an engine that repairs a transient cycle with a new move would fail.
- **Optional edit kinds are names, not variants.** `EditKind` is a released enum, and `Custom` already travels through plans,
  contracts, scenarios and the stdio protocol. `LastWriterWins` had to be a variant: a new field would break every literal of
  `ConflictPolicy`.
- **One shared tag, not a register for every tag.** A read would otherwise be recorded once for each tag of its note. The shared tag
  also gives equal concurrent additions, which is how a list gets a duplicate.
- **The reference engine's tags became an observed-remove set.** Its removals by name commuted only because no tag returned. A
  last-writer-wins set would search the tombstones on every addition, on every replica.

## Evidence

A correct replica of each of the 18 policies, in both models, with Lamport or server order, restarts, wipes and skewed clocks,
passed 1,500 seeds each (`MODEL_SEED_COUNT=1500`; the test runs 96).

Its first version failed under `UpdateWins`. It let a deletion cover all ancestors of what its author had received, without
delivering them, so an update that nobody had shown was deleted. That breaks the policy, and the replica now delivers causally there.

Seeds of 1,000 `quick` that report each defect of `syncsim-verdict-tests`, without the `view` oracle:

| Defect | Seeds |
| --- | --- |
| `retried_note_listed_twice` | 573 |
| `tag_shown_twice` | 231 |
| `deleted_note_listed` | 516 |
| `deleted_note_readable` | 510 |
| `older_title_wins` | 439 |
| `repeated_title_dropped` | 232 |
| `former_child_refused_as_parent` | 27 |
| `removed_tag_never_returns` | 322 |
| `unchanged_title_not_acknowledged` | 490 |
| `absent_note_deletion_fails` | 232 |
| `update_revives_note` | 40 |

The correct reference engine passed 20,000 `quick` and 200 `release` seeds, and the Rust template 1,000 `quick` seeds.

## Cost

Four executions of `scenarios/full_scale.toml` took 8.03 billion instructions before and 7.96 billion after (callgrind). The plans
differ, because the optional kinds replace about a tenth of the edits. The models' share of a sampled profile rose from 5.3% to 5.9%.
CPU times on the loaded machine varied too much to compare: the new version was 6% and 16% slower in two pairs of runs, and took 19%
fewer samples in a third.

## What the new checks found

`unreadable_item` failed 16 of 40 seeds of the TinyBase adapter, in a configuration that had passed. The adapter was wrong: it
stored the `undefined` of a deleted cell as JSON's `null`, which TinyBase loads as a value. After a restart a deleted row was listed
again, and its read hid that. With deleted cells restored on loading, the 40 seeds passed.

With `duplicate_applied`, 4 of 2,000 `quick` seeds said that text "was not deleted" although an edit had deleted it. That deletion was
optional and had left a copy of other text behind, so it counted as absent. None of 8,000 seeds says so now.
