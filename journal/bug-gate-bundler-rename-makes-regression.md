# A function that the bundler renames is a regression

**Found by** an independent test of the gate's fixes. A new module had a private function with the name of the one with a known exception. The gate reported a regression at `normalize2`, which no source has.

**Cause.** Inferred: the bundler numbers colliding top-level names, and the kind takes the bundled name instead of the source map's.

**Fix.** The inference was right. A frame's identifier that ends in a digit is looked up in the source map, which names each renamed one. `keepNames` of esbuild would add a call to every function, and change trace positions.

**Cost.** A committed file with a numbered name must be committed again after a rebuild.

**Test.** `exception_is_known_under_another_bundled_name_and_id_but_not_with_another_code`. We saw the failure on the program before the fix.
