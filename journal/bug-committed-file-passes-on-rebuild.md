# A committed failure file can pass on a rebuild

**Found by** a review of the documented limits. A 2-step `ack_before_sync` file of an earlier release's TypeScript template passed on a new build of the same defective source, and was called fixed.

**Cause.** The plan has an edit and a power loss at one instant. On the new build the edit's request leaves before the power loss, so the backend has the edit. A shrunk plan has no margin, and any change of timing can do that.

**Fix of "fixed".** The gate already searched the plan's variants, and kept this file failing. `compare` now does so too if the protocol has changed, at up to 400 executions for a problem that is fixed.
Test: `saved_plan_that_a_change_of_timing_makes_pass_has_a_failing_variant`, written after the fix.

**Not fixed** for `replay` and `TestRunner`, which execute the one plan and print PASS. We tried the seed's whole plan as a second test, and it passed too. Searching variants there would multiply the time of every regression test by up
to 400, and a variant can meet another, known bug of the same symptom, for which those two have no baseline.
[replay_committed_file_passes_on_rebuild](../tests/known-issues/bugs/replay_committed_file_passes_on_rebuild) replays that file.
