# The gate exited with 0 although four seeds failed that the baseline passes

Found by an independent test of the gate, on an engine whose known and new bugs both end in `different_states`. The gate shrank such a seed among the plans
that the baseline passes, then shrank the result without that restriction, and classified only the second result, which was the known bug's plan.

The second shrink is gone. Other timings of the whole plan run on both builds, and the restricted plan is classified as it is. Its variants often fail on both builds
(175 of 253 in one seed), so the old evidence, any variant that fails on the baseline, would have accepted it again. [The gate fails closed](gate-fails-closed.md) has the rule that replaces it, and its cost.

With a harmless change, seed 40705 was a false regression, because a search without an answer counted as one. It is now undecided. In our first version it had 133 of the
150 failing variants that make a regression, after four rounds. So the search now ends after two rounds if even a plan of one edit has another trace.

Tests: `plan_that_the_baseline_passes_is_a_regression_although_it_shrinks_to_a_known_bug`, `variant_that_fails_on_both_builds_is_no_evidence` and `search_without_an_answer_is_undecided`.
