# An engine with delayed reads got `vacuous_execution`

**Found.** An independent test of the oracles. The design `live_query` got it in 16 of 200 seeds in which a wipe destroyed a burst of edits.

**Cause.** Optional edits had to be visible in the reads that directly follow them, before they were due.

**Fix.** They must have been visible only if the read before some edit had to show an earlier one.

**Cost.** None.

**Test.** `engine_with_delayed_reads_may_lose_every_edit_before_it_is_due` in tests/correct-engines.
