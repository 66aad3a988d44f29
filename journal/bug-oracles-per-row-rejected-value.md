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
it. A rejected removal that a later version inherits still passes: no value shows it, and the insertion is optional in this check.

**Larger runs.** 60,000 histories found three more disagreements. The specification ordered the fields of a rebased version by clocks under
`ServerWins`. Both sides took an update for rebased although an accepted write explained its read too. And the checker let a deletion that
an update may undo rule out the version before it as a base.
