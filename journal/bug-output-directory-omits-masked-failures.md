# An output directory stood only for its `failures/`

**Found by** a reading of the gate's inputs and of `replay`. `--known-failures OUT` and `replay OUT` skipped `masked_failures/`. So a masked symptom stayed new, and `replay` never executed a masked regression.

**Fix.** Both read that directory too, since [the gate fails closed](gate-fails-closed.md).

**Tests.** The last assertion of `shrink_keeps_the_failure_of_a_masked_file` for `replay`, and the gate of a gated campaign in `saved_results.rs`.
