# In a wasm build, the order of hash maps depended on the size of the plan

**Found.** An independent test of wasm builds. For a bug that depends on the order of a `HashSet`, shrinking turned 6 of 79 failing seeds
into `nondeterminism`.

**Cause.** In wasm, the standard library derives its keys from the address of an allocation, and the plan was on the heap by then. A
shrink candidate has a lower event limit, whose encoding is shorter.

**Fix.** The runner finds both keys among the statics, and sets them from the seed.

**Cost.** One search of the module's statics in each execution. A rebuilt wasm engine gets another order; a saved build keeps the defect.

**Test.** `hash_order_depends_only_on_the_seed` in tests/runner/tests/wasm.rs. It was not run without the fix.
