# A confined engine can list a farm directory

**Found by** a review of the documented limits. If the directory is beneath a runtime path, the names of its files are readable, although docs/farm/confinement.md calls the whole directory unreadable.

**Cause.** Landlock's right to list a directory extends to every directory beneath it, and each ancestor of a protected path had that right.

**Fix.** Only an ancestor of protected files alone, or of a local command's output directory, keeps it. Those directories have no names of other teams, and
a project that is its own runtime path must stay importable.

**Cost.** Python imports nothing that lies directly in a runtime path with a shared farm, a cache or `TMPDIR` beneath it. Hiding only the inner directory
needs a mount namespace, which confinement must do without.

**Test.** `engine_on_a_farm_reads_no_key_beneath_a_runtime_path` also lists two directories. Its engine listed them on a real farm before the fix.
