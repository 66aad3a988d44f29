# A function that the bundler renames is a regression

**Found by** an independent test of the gate's fixes. A new module had a private function with the name of the one with a known exception. The gate reported a regression at `normalize2`, which no source has.

**Cause.** Inferred: the bundler numbers colliding top-level names, and the kind takes the bundled name instead of the source map's.

**Not fixed.** `tests/known-issues/bugs/gate_bundler_rename_makes_regression` is expected to fail.
