# Rare failures stayed large after shrinking

**Found by** a review of the journal and the history. Seed 2000278 of `backend_ack_before_write` stayed at about 2,200 steps, and now shrinks to 3. But the first five failures of `late_snapshot_drops_edit` on `release` ended at
9, 12, 15, 28 and 769 steps. The last is seed 4699.

**Cause.** We had guessed that no sample of its plan meets the race. A log of its candidates showed that 32 of 1,651 did, but with another failure kind: the race had dropped an insertion, and this seed's kind needs the deletion of a tag. One had that kind.

**Fix.** If a sample has another failure, its witness edit is replaced by that of the best plan, with up to four selectors. Seed 4699 now ends at 15 steps, and the one other failing seed that we ran, 4510, at 28.

**Also tried.** Shorter gaps in most samples gave 27 steps, but lowered the median events of a sample only from 7,160 to 6,217. We took that result for chance, and removed the change.

**Cost.** Four more executions for each such sample, within the same budget.

**Test.** `witness_edit_replaces_the_one_that_a_race_hits_in_a_sample`. We did not run it without the fix; seed 4699 had 769 steps without it.

A search with a finite budget still guarantees no size: a leak of another engine that needs a count of edits stays near 50 steps. See [The order and the passes of the shrinker](shrinker.md).
