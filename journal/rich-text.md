# Rich text and undo: rules that every design satisfies

**Problem.** In yjs 13.5.27, an undo extends bold to the end of the text, and all clients agree on that. A custom model that checked convergence failed 0 of 150 seeds. A check
of undo that was written by hand, for one author without faults, failed 3 of 60.

The rules are in [the manual](../docs/reference/rich-text.md). The rejected options were argued, not built, unless they have a figure.

## How the libraries differ

| | Marks | Text inserted concurrently in a range | Undo |
| --- | --- | --- | --- |
| Yjs | Points at which a value changes. Each replica deletes those that look redundant, and syncs that. | Takes the value of the point before it | Deletes the edit's items, and inserts copies of those that it deleted. It continues with the previous step if one changes nothing. |
| Automerge | Ranges between anchors; the last writer wins for each character | Gets the mark | None |
| Loro | The same, and a mark that changes nothing is skipped | Gets the mark | The inverse edit, transformed by remote edits. One stack for the document. |
| Server order | Attributes of each character, or a range at the time of its application | Either | The inverse edit |

## Where it goes

| Option | Why it lost, or won |
| --- | --- |
| New variants of a schema's `Change`, `Value` and `FieldType` | Released engines, among them our Automerge adapter, match `Change` exhaustively. They would stop compiling. |
| Marks in the notebook model | The same for `NoteEdit`, and a new field of `Note` changes every digest, and so every trace hash. |
| Marks encoded in an existing variant, such as a set of ranges | It keeps the types, but an undo has no such encoding, and engines would parse strings. |
| A fourth model, `Checker<RichItem>` | Chosen. Its hooks are behind a constant of `Record`, so the other models compile without them. Each host's runner has one more instance of the simulator. |

## Marks

| Option | Why it lost, or won |
| --- | --- |
| Merge with Peritext, and compare | It fails every design whose marks are attributes, and needs each mark's direction of expansion. |
| Declare the expansion of each mark | It still depends on tombstones, which no read shows. |
| A register for each mark of each atom, with optional writes for the atoms that an author did not see | Chosen. It reuses happens-before and the wall-clock policy. The registers are built only in the final check. |

Yjs cannot satisfy a rule for each character: two concurrent edits may each delete the point that the other relies on. Making that the default would have let every engine lose any concurrent mark. So it is a
policy, and the second rule, on edits without concurrency, is all that remains for it.

Our first form of that rule took an edit for sequential if its author read the result of the previous one, and no earlier version was equal. That is unsound without causal delivery. A makes `x` bold, marks `y`, and removes the bold. B gets only the
second edit, and so reads the latest version. Its own bold then has a lower Lamport timestamp than A's removal. By default, only an insertion now counts as evident in a read. The weaker test applies under `marks_may_spread`, which therefore
requires causal delivery.

## Undo

| Option | Why it lost, or won |
| --- | --- |
| Undo only if the text is as the edit left it | The result is exact, but it never tests an undo after a remote edit. `undo_uses_stale_range` and Loro's defect need one. |
| Undo the latest edit of any text | Loro has one stack for a document. The latest edit of the process in the notebook suits both kinds of stack. |
| Accept each result of two undone deletions of one atom | Copies give two atoms, and a disabled deletion gives one or none. Every rule of text assumes that an atom is unique. |
| Do not make such edits | Chosen. The model knows the edits that the author has not seen, so it can tell. In 300 `quick` seeds, there were still 3,759 undos beside 6,758 marks. |

An undo of a mark is not a required write. One design writes the old value, and another disables the mark and so uncovers a concurrent one. What they share is that the undone value is gone.

## Results

`quick` seeds 0 to 299 on examples/rich-text. The first five failures of each bug were shrunk.

| Bug | Failing seeds |
| --- | --- |
| `deleted_end_extends_mark` | 27 |
| `author_orders_marks` | 63 |
| `insertion_splits_link` | 36 |
| `undo_clears_mark` | 55 |
| `undo_drops_marks` | 4 |
| `undo_uses_stale_range` | 24 |

All shrank to 4 to 7 steps. `undo_drops_marks` is rare because only the rule on sequential edits judges restored text.

| Correct engine | Passing seeds |
| --- | --- |
| The design `ranges` | 20,000 `quick`, 1,000 `release` and 50 `bulk` |
| The design `attributes` | 20,000 `quick` |
| Server order, in the process host | 20 of scenarios/small.toml |
| Automerge 0.12.0 | 600 `quick` |

None of them declares tabs, storage errors, subscriptions or restores of the backend, so no campaign has tested the rules under those.

The executable specification agrees with the checker on 250,000 histories for each policy, with 3.2 million final states. The corrupting wrapper of the other models converts each edit to a schema's `Change`, which a mark has none of, so rich text has its own, in
examples/rich-text/tests. Of 2,498 corruptions in 1,000 seeds, 2,335 failed and its specification allowed 162. The last one was an error of that specification: a revocation ends program order even if its client never learns of it.

The other models' cost is that of a few empty checks. `examples/model_cost`, which runs the models alone, takes 30.39 billion instructions instead of 30.28 under Cachegrind, or 0.4% more. The pinned trace hashes are unchanged.

## Wrong guesses

- **yjs 13.5.27 passed at first:** it failed the same 1 of 400 `quick` seeds as 13.5.28. The defect needs a peer's deletion of redundant points to reach the author before the undo, and the adapter uploaded that only
  with its next poll. We took that for the whole cause, but the same 400 seeds still missed it once the adapter sent it at once. The adapter also acknowledged only `local`, so a wipe excused all edits of its client, and an optional edit ends the
  sequential ones. With `backend` acknowledgements, 10 of the seeds 1,000 to 1,999 fail on 13.5.27, and 5 on 13.6.33 for another defect. At that rate 400 seeds can also miss it by chance.
- **An interval of 0 does not separate undo steps.** Yjs and Loro both compare it with a difference of wall clocks. After a clock was set back, an undo of an insertion also deleted its note: 2 of 100 seeds with Yjs, and 6 of the first 8 failures with Loro.
- **We expected the libraries' current versions to pass.** yjs 13.6.33 fails 5 of 1,000 `quick` seeds, and Loro 1.17.1 44 of 2,000. A program without syncsim confirms a defect of undo in each. All 30 shrunk failures of Loro have an undo and marks of two authors. We did not widen
  a rule for them: no user expects an undo to change another author's formatting of other text.
- **Rejections.** 20,000 seeds passed with revocations. But an engine that rejects every fifth edit failed in seed 10: the model had popped the entry of a rejected undo, and the engine had not. A rejection now ends the history.
- **The specification and the checker agreed on 6,000 histories,** but differed in 8 of 250,000. After sequential edits, restored text in the wrong position passed, because the exact rule left wrong text to the rules of plain text, which exempt restored atoms. It now reports that itself.
- **An undo of an insertion directly after an undo of a deletion** could be made while a slow view still lacked the restored text, which the engine then removes too. Review found that, not a campaign: the reference engine shows its edits at once.

## Rejections

No correct engine of ours had a backend that rejects some edits and accepts later ones of the same author. An independent test wrote one, and found four wrong answers.

| Case | Was | Now |
| --- | --- | --- |
| A rejected undo of a deletion takes effect | Passed 300 of 300 seeds, because the undo made its own deletion's atoms count as lost | It excuses only other edits |
| A rejected mark takes effect under `marks_may_spread` | Passed 200 of 200 | It fails unless an accepted edit of that text follows, which may have copied the value. Recording every value that each author read would be exact, and was not built. |
| Restored text is deleted again, and then the first undo is rejected | `partial_edit` for a correct engine | With `rejects_edits`, restored text is not removed again |
| An edit refers to the copy that an undo made, and the deletion is rejected | `resurrected_value` or `missing_edit` for a correct engine | That copy counts as lost, as after a rejected undo |
