# An unchanged build exits with 3 if its known bug fails every seed

**Found by** an independent test of the gate's fixes. Each seed had a passing remainder, but the campaign "checked nothing". `cleared_edits` is 0 in every gated campaign, and absent in those of 0.2.0.

**Cause.** [The check for a vacuous campaign](bug-gate-known-failure-hides-vacuous-campaign.md) reads the coverage of a remainder, which crates/syncsim-task/src/execution.rs clears for every candidate.

**Not fixed.** `tests/known-issues/bugs/gate_remainders_count_no_edits` is expected to fail.
