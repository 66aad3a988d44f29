# The model checks constraints and does not merge

## Problem

The `durability` and `model` oracles must accept every correct engine and reject every loss. Engines
break ties differently, so no single expected state exists. The harness also does not know which edits
a client has received: payloads are opaque. It knows only what a client's reads return.

## Options

| Option | Result |
| --- | --- |
| Merge the edits with a CRDT of our own and compare | Rejected on paper. It fixes one tie-break, and shares its mistakes with the reference engine. |
| Search for an order of the edits that yields the state | Rejected on paper. It is exponential in the concurrent edits, and a failed search names no edit. |
| Derive causality from the messages that a client handled | Rejected on paper. A handled message may be buffered, so it claims more than the author saw. |
| Write unique values, record what the author read, check constraints | Chosen |

Two structures cover both models. A **register** links each write to the write whose value its author
saw; titles, parents, columns and, under a whole-item policy, hashes of whole items are registers. An
**element set** has runs of unique elements and removals of them; atoms, tags and counter increments
are element sets. So optional, rejected and duplicated edits are handled once.

## Decisions that were not obvious

- **Values that repeat.** A parent, and a whole version after an insertion and its deletion, can be
  written twice. An author who sees such a value gets no link, and a final value is valid if any of its
  writes is. Linking to the latest write would claim an order between concurrent writes.
- **No program order.** A client's earlier write looks superseded by its later one, but a crash may have
  removed the first from the device while a message still carries it. Only what was read counts.
- **A lost dependency.** An engine without causal delivery can lose an optional insertion and keep a
  required one that is anchored on it. The required one is excused only if it is absent as a whole and
  its direct neighbor is absent and not required, transitively. Excusing every edit whose author saw a
  lost edit was rejected: after one wipe it would excuse the rest of a note's history.
- **A stale register is `durability`.** From the final state, a lost write and a write overridden by an
  older one are the same. A deletion that has no effect is `model`, as a resurrection.
- **One failure kind for all losses.** With a kind for each field, the shrinker could not delete a note's
  creation, because the lost edit then falls back to a creation and its kind changes.

## Order of text

Recording the whole body for each edit is quadratic: a body of `full_scale.toml` reaches 18 KB, and 93 KB
with ten times the edits. Recording only the two neighbors loses the constraint when one is deleted, and
keeping the order through deleted atoms is the strong list specification, which operational
transformation does not meet. Each edit therefore records 96 bytes on both sides. Deletions record a
window too, because they make atoms adjacent that never were near each other.

Atoms spell their edit's number, so a window is parsed without a table of strings, and a boundary is
found from any offset by looking for a space. The first version met the budget of about 10 ms for 5,000
edits (docs/performance.md), and its profile is flat: the largest symbol, the token iterator, has 10%.
It was not tuned further. What still grows with the body is the vectorized count of characters before an
offset, and the engine's own read.

## Evidence

- 600 generated histories on 8 variants of a replaying engine, with non-causal delivery, wipes, and lost
  and rejected edits, raise no alarm. Neither do yrs (YATA), Loro (Fugue) and Automerge (RGA); see
  docs/reference/adapters.md.
- Each of 4,800 single lost edits fails, unless the state differs at most in a register.
- A wrong guess: that test first demanded that only a lost title or move may go unnoticed. It failed on a
  lost creation of a note that was deleted later. In an engine that ignores cyclic moves, that changed
  another note's parent to a value which was valid too. The test now compares everything but registers.

## Requiring an update to win

Under `UpdateWins` an absent item passed whenever any deletion existed, so an engine in which deletions win
passed too. The harness cannot see what a deleting author had received, only what it read.

| Rule for an update that must keep the item | Result |
| --- | --- |
| Every update executed after the last deletion | Rejected on paper. A write may lose to a concurrent write that the deleting author did see, and then change nothing on a backend. |
| Every update that the deleting author's read does not reflect | Rejected on paper. A deleted insertion and a move that was ignored are not reflected either. |
| Every required update whose absence from that read would be a `missing_edit` or a resurrection, for each deletion | Chosen. It reuses the checks of a final state, and runs only at the end, so an edit costs no more. |

An observed-remove variant of the replaying engine passes 600 histories with lost and rejected edits. The
delete-wins variant fails 82 of 100 histories under that policy, and failed none before. A third policy, in which
either may win, was not added, because a new variant changes the runner protocol's layout.

## A carry is not a loss

Seeds 478 and 487 of full_scale.toml with `duplicate_applied` shrank badly because their failure kind was wrong. An
increment was applied four times, which left a 0 in its digit and was reported as `missing_edit`. The shrinker then
had to keep exactly four applications. A digit above 1 now excuses the zeros below it, and still fails `model`.
