# A whole version could keep a rejected value

**Found.** An independent test of the oracles. Under `PerRow`, the update after a rejected one uploaded the whole row with the rejected
value. 7 of 20 seeds passed with it in the settled state, although `view` forbids that state.

**Cause.** `check_version` asked only whether the last write of the version was rejected.

**Fix.** If any write of the item is rejected, its fields are checked too, with every other edit optional. An engine then needs a right way
to keep the later update, so an update of a rejected version counts as rebased: it may be applied to a version without that value. Before,
that outcome failed `unknown_value`.

**Cost.** One more check of the fields of items with a rejected edit.

**Test.** `rows::whole_version_must_lack_the_value_of_a_rejected_edit` and `exhaustive` in the model tests of the core.

**Other options and limits.** An edit that is rejected after a restore of the backend is exempt, because another client may have built on
it.

**Larger runs.** 60,000 histories found three more disagreements. The specification ordered the fields of a rebased version by clocks under
`ServerWins`. Both sides took an update for rebased although an accepted write explained its read too. And the checker let a deletion that
an update may undo rule out the version before it as a base.

**Inherited removals.** That fix let a rejected removal pass if a later version inherited it, because no value shows a removal. Each
version now carries the fields that a rejected edit has changed in every version that explains its author's read (`history/ancestry.rs`).
Such a version is valid only as a rebased one, and is no source for those fields. If the rebased update changed the same field, the edits
that all possible bases have are required. A version that the reader knew to be replaced explains no read; without that rule, an insertion
and its rejected removal looked like the version before both.

The same work found a false alarm: of two updates on top of a rejected one, the first ruled out the only version with the right value. A
rebased update now replaces only its own field. And an update may be rebased if any explanation of its read is rejected, not only if all are.

The specification was corrected first. With this and three other rules, the old checker disagreed in all eight exhaustive tests, and failed
`schemas::a_whole_version_must_not_inherit_a_rejected_removal` and `rows::consecutive_updates_of_a_rejected_version_may_all_be_rebased`.
The cost is one more pass over the versions of an item with a rejected edit.
