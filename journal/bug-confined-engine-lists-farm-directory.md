# A confined engine can list a farm directory

**Found by** a review of the documented limits. If the directory is beneath a runtime path, the names of its files are readable, although docs/confinement.md calls the whole directory unreadable.

**Cause.** Inferred: the right to list a runtime path extends to every directory beneath it.

**Not fixed.** It has no test yet.
