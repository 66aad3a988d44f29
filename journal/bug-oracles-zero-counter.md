# A counter of 0 differed from one that is left out

**Found.** An independent test of the oracles. 35 of 40 seeds failed `convergence` with an empty diff.

**Cause.** An `Item` has no types, and 0 is not empty in a reference, so it kept the value.

**Fix.** Every item that a client returns passes through `Model::normalize_item`, which removes a 0 from the counters of the contract's
schema. Comparisons, digests and `view` all see the result.

**Cost.** One pass over the declared fields of each item that is read.

**Test.** `delayed_reads::counter_of_zero_equals_one_that_is_left_out` in tests/verdicts.
