# The rules of presumed failures accepted new bugs

Found by a test of the known limits, and by reviews of the journal and the history. Without a baseline, or with one that could not run the plan, a new loss of acknowledged edits was known
because a file had its oracle, kind and step kinds. `exact_timing` and `related_plan` could accept a new bug in similar ways.

All three rules are gone; [The gate fails closed](gate-fails-closed.md) has the design and the cost. `GATE_VERSION` is 5, so no conclusion of an earlier release is used, whether it is in a progress file, on a farm or in a summary.

Tests: `without_a_baseline_a_file_of_another_build_covers_only_its_own_seed_or_plan`, `without_a_baseline_another_build_knows_only_the_seeds_of_the_files`,
`symptom_without_a_file_is_new_although_its_plan_contains_a_known_failure` and `presumptions_of_an_earlier_release_are_not_accepted`.

**A moved trigger** remained as evidence: a close variant that fails alike on the baseline and passes on the current build. One commit could thus move the known bug and add one with its symptom.
A first fix refused it only if both builds had one trace up to the failure. A commit that also changed a timer still exited with 0.

Executions cannot tell that commit from a harmless one, so the evidence does not decide it. It is now undecided, with the reason `moved_trigger`, and a failure is known only if the same plan fails alike on the baseline.
[The gate fails closed](gate-fails-closed.md) has the cost. Test: `plan_that_the_baseline_passes_is_not_known_although_the_trigger_has_moved`, which replaces two assertions of the opposite. The earlier expected-failure test showed the bug.
