# Rare failures stay large after shrinking

**Found by** a review of the journal and the history. Seed 2000278 of `backend_ack_before_write` stays at about 2,200 steps.

**Cause.** No sample of its plan fails. Sampling with stress, copies of the witness and 32 chunks were tried.

**Not fixed.** That seed now shrinks to 3 steps, and the longest of 155 shrunk plans of its bug had 12. But the first five failures of `late_snapshot_drops_edit` on `release` ended at
9, 12, 15, 28 and 769 steps. [shrink_rare_failure_stays_large](../tests/known-issues/bugs/shrink_rare_failure_stays_large) runs the last, seed 4699.
See [The order and the passes of the shrinker](shrinker.md).
