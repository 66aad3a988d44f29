# Correct designs fail the thresholds for livelocks and leaks

**Found.** A review of the journal and the history. Polls faster than 0.67 s that last for days or are stored or forwarded, and pools
beyond the bounds, fail although they are correct.

**Cause.** The thresholds are fixed defaults.

**Not fixed.** No fix exists without a statement of the engine's author. For each of the three designs there is a defective engine with the
same trace for as long as the simulation looks: a resend that never ends, an echo, and a leak. A threshold that passes one passes the other.
The failure's message names the key of the contract that states the design. See [Leaks, and activity that ends late](leaks-and-late-activity.md).

[oracles_fast_poll_fails_idle_budget](../tests/known-issues/bugs/oracles_fast_poll_fails_idle_budget) is expected to fail.
