# One schema model

## Problem

Only notes and rows had the `durability`, `model` and `view` oracles. Any other data got convergence alone, unless its author wrote a
model. The two built-in models also repeated each other: each had its own edit preparation, field checks, differences and cells.

## Options

| Option | Result |
| --- | --- |
| A third model beside the two | Rejected: every check would exist three times. |
| Convert each `Note` to a generic item on every read | Rejected without a build: it copies every body once more for each read. |
| One `Checker<I>` that reads fields through the trait `Record` | Chosen. `NotebookModel` and `RowModel` are aliases, and their reads borrow. |

The selectors keep their meaning: a kind has a list of fields and takes `selector % count`, which is the row model's rule and changes
nothing for a kind with one field. All pinned trace hashes were unchanged by the rewrite.

`EditKind` is a released enum, so a schema's kinds are `Custom` names of the form `set(task.title)`. The generator, the shrinker and
the reports parse that name and need no schema. A dotted name was rejected because released custom models may already use one.

The conflict policy moved from the contract into each register, because fields of one item may now differ.

## Lists

A read does not tell which move it shows, so moves are ordered only by program order. The first idea was to require the final list to
equal the last author's version when every author had seen the previous result. That is unsound: without causal delivery, a subset of
the moves can give the same short list. The check is instead relative to elements that never moved. A placement next to an element that
moves or disappears concurrently is not judged, because an engine that stores "after this element" is correct too. Both designs are
among the tests.

## Re-created items

Existence becomes a register from an item's first deletion on. The first rule required the item if every deletion was superseded by
some creation. A remove-wins replica failed it in seed 56 of the policy tests: two authors each deleted and re-created the item, and
neither creation knew the other deletion. The rule now needs one creation that follows all deletions. Under `wall_clock` and
`server_wins` only the values of such an item are judged, and before settlement its author's view.

The reference engine counts generations: a creation of a known note empties it, and operations of older generations are ignored. Keeping
the old content would have made deleted notes cost memory for good.

`recreated_item_stays_deleted` failed 30 of 100 `release` seeds from 740000. They shrank to a median of 3 steps and at most 5, and all
pass on the correct engine. Its first version hid every note that the client had deleted, and so also failed when an eviction lost the
deletion; it now hides only a later generation.

## Interleaving

Only runs with the same two neighbors are compared, and only before a text's first deletion. A tombstone between the neighbors gives
the engine two positions where the authors see one, so a correct engine could look interleaved.

## Invariants

Nodes report JSON, not typed references, so that one invariant can span hosts and builds. Evaluating after every event would cost the
product of events and clients. The evaluation times are deadlines in the queue instead, which leaves the event loop unchanged.

## Compaction in the relay

A replica without history cannot merge an update that is concurrent with its snapshot. Waiting until every client has confirmed an
entry never compacts while one is offline, and asking the library would hide its errors. So each update carries its author's cursor. A
client that meets one from before its snapshot fetches the whole history first.

## Cost

`examples/model_cost` took 11.83 billion instructions before the rewrite and 12.62 billion after it: each edit looked its item up more
often and copied its change once. Indexing items by an array and formatting the number of a run once brought it back to 11.83 billion.
