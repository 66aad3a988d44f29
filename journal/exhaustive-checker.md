# Checking the model against an exhaustive specification

## Problem

Defective engines passed 50,000 `quick` seeds although they lost edits of re-created items, dropped or misplaced list moves, ignored a
move under a re-created parent, hid their own list move, or blanked columns after a conflict between tabs. In each case a rule excused
more than a correct engine needs. Hand-written defects had found such holes one at a time in five rounds.

## The rules that changed

Failing seeds among 1,500 `quick` seeds, for the variants of `syncsim-relay/tests/schema`:

| Defect | Before | After |
| --- | --- | --- |
| Updates are lost after two concurrent creations | 0 | 8 |
| A move is lost after a move of another replica | 6 | 22 |
| A move next to another replica's move is misplaced | 0 | 18 |
| A reference to a re-created parent is lost | 0 | 16 |
| A move is shown late (`view` oracle only) | 0 | 97 |
| Two correct variants, 4,000 seeds each | 0 | 0 |

**Re-created items.** The old rule needed one creation that follows all other creations and deletions, so two concurrent ones excused
the item for good. Ordering by acknowledgement times alone is unsound: an offline author may edit the creation that loses. Tracing each
read back to a creation through other fields assumes causal delivery. The chosen rule uses that every creation writes every register: an
author who read a value that is still final comes after the winner. The same predicate decides whether a parent exists for a move.

**Lists.** The order was judged only against elements that never moved, and moves only by program order. A register for each pair of
elements was considered, and rejected because an engine that follows neighbors reorders pairs that no edit touched. Knowledge that carries
over between elements was rejected because it blames engines with a counter for each element. Instead, one constraint propagation explains
both a read and the final list. The `view` oracle runs it with the assumption that no edit is lost, and a move's cell depends on the edits
that this assumed.

**Tabs.** Any version was accepted once an update might have been applied on top of another tab's. Replaying all compositions would need
every version in memory. A hash for each field of each version suffices to demand a source for each field.

## The specification

It enumerates subsets and orders for each unit of conflict, and the subsets that explain a read. The first idea was one order for a whole
item. That is stricter than the contract, because an engine may order each field by itself. So the specification, like the production
checker, does not notice an optional edit that counts as present in one unit and as absent in another.

Which edits are binding is stated as rules, not derived from a model of engines: the last lifetime of an item, anchored placements and
avoidable moves. For those, agreement shows that two implementations of one rule match. Only the correct and defective engines test the
rule itself.

The first run had 343 disagreements in 96,000 histories. A false alarm was the expected result, and there was none: in each, the
production checker accepted a forbidden state.

| Cause in the production checker | Found within |
| --- | --- |
| Under `update_wins` and `last_writer_wins`, reading an item did not identify its only creation | 96,000 histories |
| A re-created item could be absent if its first creation was rejected | 96,000 |
| One of two equal increments was never attributed, even if the other was made after the read | 96,000 |
| A change of a list element, or any edit of an `update_may_win` list, never kept its item | 96,000 |
| An element that outlived a deletion could have any content, even a rejected insertion | 96,000 |
| An empty register stood for every write of the first value, not only for the optional creation | 96,000 |
| Under `per_row`, a deleting author did not know a move whose parent it had read | 200,000 |
| Under `wall_clock`, a removal with the later clock never kept its item | 1,000,000 |
| After a restart, a process knew nothing of a unit until it had an informative read | 1,000,000 |
| The excuses of a re-created item weakened the order from which a later check derived its lifetime | 1,000,000 |

The specification changed once, to become stricter: it lacked the first rule for an item whose title had been overwritten. The two now
agree on 1,000,000 histories, in about 2 minutes on 4 cores. CI compares 48,000.

## Cost

Three alternating runs of each version, with 50,000 edits, in the dev profile on a loaded machine:

| Workload | Recording, before | After | Final check, before | After |
| --- | --- | --- | --- | --- |
| Notebook model (`examples/model_cost.rs`) | 174 to 194 ms | 191 to 194 ms | 27 to 33 ms | 31 to 34 ms |
| Only insertions, moves and deletions, in 1,000 lists | 412 to 555 ms | 282 to 399 ms | 47 to 63 ms | 132 to 166 ms |
| The same in 100 lists | 1.4 to 2.2 s | 1.2 to 1.8 s | 40 to 52 ms | 149 to 195 ms |

The final check of lists is still linear, at 2 to 4 µs for each edit from 5,000 to 50,000 edits, but about three to four times slower: it
now explains every read. It skips the propagation for a read in which no moved element has an anchored placement. It still allocates one
vector for each element of the other reads. The cost of the cells of moves in the `view` oracle was not measured.
