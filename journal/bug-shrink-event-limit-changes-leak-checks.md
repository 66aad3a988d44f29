# The shrinker's event limit changed the leak checks

**Found by** an independent test of the shrinker. A deterministic `connection_leak` was revised to `nondeterminism`, and a `storage_leak` stayed at 69 steps.

**Cause.** Candidates get a lower `event_limit`, on the assumption that it can only end an execution. The searches for leaks choose their thresholds by the events that the limit leaves.

**Fix.** Candidates for these two kinds keep the plan's limit. That also holds for saved builds, which a change of the simulator would not reach.

**Test.** `leak_is_shrunk_under_the_event_limit_of_its_plan` in crates/syncsim-shrink/tests/shrink/costly_passes.rs.

**Cost.** One long candidate can use up the budget of such a search, which then ends as `partial`.
