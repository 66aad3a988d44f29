# An unchanged build exits with 3 if its known bug fails every seed

**Found by** an independent test of the gate's fixes. Each seed had a passing remainder, but the campaign "checked nothing". `cleared_edits` is 0 in every gated campaign, and absent in those of 0.2.0.

**Cause.** [The check for a vacuous campaign](bug-gate-known-failure-hides-vacuous-campaign.md) reads the coverage of a remainder, which crates/syncsim-task/src/execution.rs clears for every candidate.

**Fix.** A candidate keeps its two counts of edits.

**Test.** `known_bug_of_every_seed_is_accepted_by_the_edits_of_its_remainders` in crates/syncsim-cli/tests/end_to_end/saved_results.rs. The first fix had been tested only with summaries that a test had filled in.

**0.2.0.** Its workers and summaries have no such counts, so their gated campaigns without a passing seed still had exit status 3. A remainder without counts is now executed once more as an ordinary plan, and a summary
without them keeps the outcome that its release gave it. `compare` on such a campaign of 0.2.0 exited with 3 before the fix and with 0 after it; we ran no worker of 0.2.0.
Tests: `known_failure_does_not_hide_that_nothing_was_checked`, and each cleared seed of the gate's tests, whose executor has no counts.
