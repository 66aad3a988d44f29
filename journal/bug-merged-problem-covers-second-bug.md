# The file of a merged problem covers a second bug

**Found by** a review of the journal and the history. On new seeds, 9 of 63 bugs led no problem of their own. Committing such a problem's file accepts a bug of the baseline that nobody has seen, and `compare` can call a new bug persisting.

**Cause.** A file covers all its `problem_members`, and clustering is an estimate. Shrinking can also move to another bug of the same kind.

**Not fixed.** It has no test yet. See [Clustering failures into problems](problems.md) and [The gate fails closed](gate-fails-closed.md).
