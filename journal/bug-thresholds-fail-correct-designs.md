# Correct designs fail the thresholds for livelocks and leaks

**Found by** a review of the journal and the history. Polls faster than 0.67 s that are stored or forwarded, and pools beyond the bounds, fail although they are correct. The design `validating` can get `vacuous_execution`.

**Cause.** The thresholds are fixed defaults that cannot tell these designs from defects.

**Not fixed.** See [Leaks, and activity that ends late](leaks-and-late-activity.md).

**Test.** [oracles_fast_poll_fails_idle_budget](../tests/known-issues/bugs/oracles_fast_poll_fails_idle_budget) has the first design of the table in docs/oracles.md, a poll that an edit starts.
