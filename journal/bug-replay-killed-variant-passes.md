# Kills ended the search for a moved failure with a pass

**Found by** an independent test of the commands, by reading. It was not reproduced with the programs.

**Cause.** `replay` and `TestRunner` execute variants of a saved plan that a rebuilt engine passes. If all ten attempts of one variant were killed, the search ended, and the file passed.

**Fix.** That is a harness error.

**Cost.** None.

**Test.** `killed_variant_is_no_evidence_of_a_fix` in the runner's `failure_file.rs`. It was not run without the fix.
