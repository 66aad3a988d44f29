# An unchanged build exits with 3 if its known bug fails every seed

**Found by** an independent test of the gate's fixes. Each seed had a passing remainder, but the campaign "checked nothing". `cleared_edits` is 0 in every gated campaign, and absent in those of 0.2.0.

**Cause.** [The check for a vacuous campaign](bug-gate-known-failure-hides-vacuous-campaign.md) reads the coverage of a remainder, which crates/syncsim-task/src/execution.rs clears for every candidate.

**Fix.** A candidate keeps its two counts of edits.

**Test.** `known_bug_of_every_seed_is_accepted_by_the_edits_of_its_remainders` in crates/syncsim-cli/tests/end_to_end/saved_results.rs. The first fix had been tested only with summaries that a test had filled in.

**Left.** Workers and summaries of 0.2.0 have no such counts, so a gated campaign of theirs without a passing seed still has exit status 3.

**Not fixed** for those: [gate_old_summary_checked_nothing](../tests/known-issues/bugs/gate_old_summary_checked_nothing).
