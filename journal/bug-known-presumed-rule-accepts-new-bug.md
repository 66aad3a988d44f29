# The rules of presumed failures accepted new bugs

Found by a test of the known limits, and by reviews of the journal and the history. Without a baseline, or with one that could not run the plan, a new loss of acknowledged edits was known
because a file had its oracle, kind and step kinds. `exact_timing` and `related_plan` could accept a new bug in similar ways.

All three rules are gone; [The gate fails closed](gate-fails-closed.md) has the design and the cost. `GATE_VERSION` is 5, so no conclusion of an earlier release is used, whether it is in a progress file, on a farm or in a summary.

Tests: `without_a_baseline_a_file_of_another_build_covers_only_its_own_seed_or_plan`, `without_a_baseline_another_build_knows_only_the_seeds_of_the_files`,
`symptom_without_a_file_is_new_although_its_plan_contains_a_known_failure` and `presumptions_of_an_earlier_release_are_not_accepted`.

**A moved trigger** was taken as evidence even for a plan on which the timing had not changed at all. One commit could thus move the known bug and add one with its symptom. That part is decidable:
the gate now executes the plan on both builds up to the input at which it fails, by a lower `event_limit`. If the trace hashes are equal there, no change of timing explains the difference, and the failure is undecided.
A first version stopped one event early, which is within an edit, where no limit applies. Test: `moved_failure_is_no_evidence_for_a_plan_with_one_trace_until_it_fails`; the earlier expected-failure test failed without the fix and passed with it.

**Not fixed** if the commit also changes that plan's trace before the failure: [gate_timing_change_hides_new_bug](../tests/known-issues/bugs/gate_timing_change_hides_new_bug) now changes a timer too.
[The gate fails closed](gate-fails-closed.md) shows that executions cannot tell this from a harmless change.
