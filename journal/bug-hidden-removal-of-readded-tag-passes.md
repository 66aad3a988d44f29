# A hidden removal of a tag that was added twice passed `view`

**Found.** The corruption test on the seeds 81,000,000 to 81,005,999. In 81,005,742, a client reads a tag, adds it again, and later removes it. Its reads keep showing the tag.

**Cause.** A removal need not cover an addition that its author did not see. The oracle applied that to every tag with two additions.

**Fix.** It does not apply if the author had read each addition, or had made it and had to show it, and no fault may have lost or reordered one.

**Cost.** None.

**Test.** That seed in `forbidden_corruptions_of_notes_are_reported`, which failed before the fix.

**An error of the specification.** Seed 81,004,411 hides a tag of an item that another client deletes 2 s later, which leaves its field empty. docs/reference/oracles.md allows that, because a
deletion may arrive field by field, but the specification lacked the rule. It now has it for an empty field whose item's latest creation or deletion is another client's deletion.
That reading of the seed was wrong: the reader was offline, and the pass was [a bug of the oracle](bug-offline-tab-gets-deletion-excuse.md).
