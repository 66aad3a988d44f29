# A half-applied optional edit passes

**Found by** a review of the journal and the history. An optional edit may be present in one unit of conflict and absent in another.

**Cause.** The checker and its specification judge each unit alone.

**Not fixed.** It has no test yet. See [Checking the model against an exhaustive specification](exhaustive-checker.md).
