# The gate ignored an endless loop behind a known failure

Found by a test of the known limits. A remainder that hung had no result, like a plan that a build does not support, and the judgement took either for the end of its budget.

A confirmed hang or memory limit is now a result with that harness error. Any harness error of a remainder, a restored plan or a variant of the trigger runs on the baseline, and unless that has it
too, the campaign exits with 3 and saves the plan. The gate's own event limit does not count. Nor does a vacuous remainder, unless the baseline passes it. The plan is not shrunk and is no problem of the
report, because the analysis would execute it and its neighbors again. A hang of a shrink's candidate is still only a rejected candidate, as in a campaign.

Tests: `masked_hang_fails_the_gate_unless_the_baseline_has_it` and `masked_harness_error_is_an_error_in_every_format`.
