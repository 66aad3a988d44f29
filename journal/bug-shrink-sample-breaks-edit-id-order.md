# The shrinker broke the order of edit IDs

**Found by** an independent test of the shrinker. An engine that deduplicates by each author's highest edit ID got a 2-step plan with edit 120 before edit 4. The plan lacked the bug and failed the fixed engine. It failed the baseline too, so the gate called a new bug known.

**Cause.** Sampling inserts copies of the witness edit, with new IDs, at random times. Only the merging of clients restored the documented order.

**Fix.** Every candidate gets ascending IDs for each client, whichever pass made it.

**Test.** `edit_ids_of_a_client_ascend_in_every_candidate` in crates/syncsim-shrink/tests/shrink/costly_passes.rs.

**Left.** `Plan::validate` does not check the order, because saved failure files must still replay. A file of an earlier release, or an edited one, can thus still break it.
