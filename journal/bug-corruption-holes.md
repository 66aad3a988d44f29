# Two hidden own edits passed `view`

**Found.** A review of the journal and the history. The corruption test failed on the seeds 33,327 and 33,466, which CI left out.

**Cause.** In 33,466, a restarted client showed text that it had deleted. The excuse `missing_dependency` applied, because the deletion
depended on the neighbors of that text, also indirectly. In 33,327, a client deleted an item, read another client's re-creation and edited
it. The excuse `deletion` never ended if the reader's own last write of the item's presence was a deletion.

**Fix.** After a restart, a deletion needs only what it deletes. And a confirmed own deletion has lost if its author later reads and edits
the re-created item. The specification is unchanged.

**Cost.** None measured.

**Test.** The two plans in tests/verdicts/tests/corruption/plans.

**Other options and limits.** The first attempt at 33,327 extended only `follows_last_creation`, which an earlier return never reached.

**New seeds.** The seeds 70,000 to 72,999 gave no forbidden pass for rows, and one for notes. In 72,446, a tag is lost after a re-creation
while another client's deletion is still pending. The documented rule for lifetimes allowed that, but no correct engine needs it: under causal
`delete_wins`, a deletion that takes effect after the last creation removes the item. If the item exists, only its creations must now
precede an edit, unless a restore of the backend may have undone the deletion. The exhaustive specification was changed first, and
`schemas::a_concurrent_deletion_excuses_no_edit_of_a_recreated_item_that_exists` failed without the fix.

The seeds 930,000 to 930,799 gave one more, for a schema. In 930,266, a list element lost an acknowledged increment, which the rule allowed
because a wipe had destroyed a deletion of it. The presence of the element proves that deletion lost, so it now excuses the changes only if
something can undo a deletion. The test is `schemas::an_element_keeps_its_changes_if_its_optional_deletion_is_lost`.
