# Reads before settlement, and acknowledgements that cannot be true

## Problem

The oracles judged only the settled state. Engines passed every seed although they showed no synced note after an offline
restart, dropped the fields of an unconfirmed note, never acknowledged a declared `local`, acknowledged `backend` while
offline, or kept everything in a static.

## Decisions

**Record, then judge.** A rejection or a wipe after a read excuses it, so a check at the time of the read would need a list of
pending suspicions. The simulator logs compact values, and the oracle is a pure function of that log and the final ledger. It
runs last, so a bug that also damages the final state keeps its oracle. Of the reference bugs that are tested to fail only one
oracle, only `long_insertion_dropped` gained `view` failures, in seeds that passed before.

**Cells.** Presence, titles, columns, parents, tags, increments, insertions and text deletions are all registers with one rule: a
read may differ from the expected write only if another write explains it and did not happen before it. The history of the
final-state oracles was not reused. It is evaluated once against final requirements, and this needs the writes up to each read.

**Times.** No handler says when an edit is complete or a start has loaded, so both have a timeout in running time: 100 ms after
an acknowledgement, otherwise 10 s. Checking at once would fail a view that is refreshed once a frame, or a client that loads
through timers. The async and TypeScript hosts queue edits behind a start that may wait for the network, and report that.

**A crash that discards writes excuses what was only shown.** The simulated page cache never writes back, while a real one does
within about 30 s. The reference engine and both templates never sync what they receive, and are correct. So the persistence
delay requires a write, not a sync. The price is a lower rate for the first engine above.

**Read steps** name a client and a number of following messages, and no notebook or item, so no shrink pass has to rewrite them.
Reads at fixed delays alone would rarely meet the gap between a confirmation and its echo. Their number does not grow with the plan.

**Data flow in edit counts.** For each node the simulator keeps how many edits had been made at its last write, sync, received
and delivered message. That bounds what a disk or a process can know without parsing a byte. It gives `impossible_acknowledgement`
and `leaked_state`. Resetting statics at a crash is not possible, because all nodes share one process.

## Wrong guesses

- "An acknowledgement needs a write" is false for a creation that a deletion cancels in the outbox, for a write that lost a
  conflict, and for an update of an item whose creation was rejected. Only edits that must change the stored state count.
- "`backend` needs a write of the backend" is false for a relay whose peers store the edit. Any other node's write counts.
- "`local` needs a sync" would fail `ack_before_sync` on every seed, without the crash that shows the loss. `durability` keeps it.
- A cell's first write does not precede all others: a tag can be removed, or added again, by an author who never saw it.
- A token that is no atom is not always corruption. An engine that delivers characters one by one may end inside an atom, once
  for each remote author.
- One optimistic read made an execution that rejected everything a pass, while a correct engine that rejected the only edit of a
  small plan was a harness error. The bound is now 20 rejections more than there were offline edits.

## Measurements

Seeds 0 to 299 of `quick`, on the engine of `syncsim-verdict-tests`:

| Defect | Failing seeds | Oracle |
| --- | --- | --- |
| `synced_notes_not_stored` | 16 | `view` |
| `unconfirmed_note_lacks_fields` | 170 | `view` |
| `recovered_outbox_hidden` | 64 | `view` |
| `unconfirmed_increment_doubled` | 188 | `view` |
| `unconfirmed_title_marked` | 203 | `view` |
| `client_prefers_static` | 300 | `view` |
| `local_never_acknowledged` | 188 | `acknowledgement` |
| `local_needs_connection` | 184 | `acknowledgement` |
| `backend_acknowledged_early` | 300 | 168 `acknowledgement`, 131 `durability`, 1 `model` |
| `client_state_in_static` | 300 | `acknowledgement` |
| `backend_state_in_static` | 272 | `acknowledgement` |
| `backend_prefers_static` | 300 | `acknowledgement` |

No `view` or `acknowledgement` failure occurred in 60,000 `quick` and 600 `release` seeds of the reference engine, in 1,500 `quick`
seeds each of yrs, Loro, the SQLite example and the Rust conformance engine, in 519 of Automerge or in 300 of Yjs.

On `scenarios/full_scale.toml`, the new functions have 3.5% of a profile's samples, without their allocations, and read steps add
1.1% to the instructions of four seeds. To stay there, the read before an edit checks the tags, counter and body only of a small
note, and lists only of a small notebook; read steps check everything. Paired runs of 24 seeds on a machine with four times as many
runnable processes as cores differed by 3% to 22% in CPU time, which is too noisy to conclude more.

## Order, cycles and deleted items

These were left to the final state at first, so an engine whose unconfirmed moves skipped the check for cycles passed.

- **Text.** The windows of the final check belong to a history that is evaluated once. The view instead keeps the two neighbors of
  each insertion, which costs one pass over the insertions of a read. An insertion is exempt until the read shows its anchors.
- **Cycles** fail at once. A grace period would admit an engine whose backend repairs cycles, but a cycle is rare and short, so two
  reads of one would almost never occur. No user interface can show a cycle, so such an engine must hide it in its reads anyway.
- **Deletions.** Any deletion on any client used to end the comparison of an item's fields. Now only one that can have reached the
  reader does, and under `DeleteWins` it excuses only empty values.
