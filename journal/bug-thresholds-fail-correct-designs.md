# Correct designs fail the thresholds for livelocks and leaks

**Found by** a review of the journal and the history. Polls faster than 0.67 s that are stored or forwarded, and pools beyond the bounds, fail although they are correct. The design `validating` can get `vacuous_execution`.

**Cause.** The thresholds are fixed defaults that cannot tell these designs from defects.

**Not fixed.** It has no test yet. See [Leaks, and activity that ends late](leaks-and-late-activity.md).
