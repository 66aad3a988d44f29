# A required text deletion could be half applied

**Found.** A reading of the model's code by an independent test of the oracles.

**Cause.** A deletion may be lost together with an insertion of some of its text. `check_removals` then accepted a surviving atom, but still let that deletion explain the absence of its other atoms.
The exhaustive specification applies an edit as a whole, but its histories had not reached this case.

**Fix.** A deletion that is lost explains no absence, so the state fails `partial_edit`.

**Cost.** None.

**Test.** `notebook_checks::a_deletion_that_is_lost_with_part_of_its_text_deletes_none_of_the_rest` in the model tests of the core.
