# A late client with slow reads passes

**Found by** a review of the journal and the history. An engine that exceeds `max_convergence_time` can pass.

**Cause.** Settled clients are read one after another, so the last one gets the sum of all waits.

**Not fixed.** It has no test yet. See [Reads and edits that wait](waiting-operations.md).
