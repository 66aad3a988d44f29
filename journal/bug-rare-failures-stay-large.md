# Rare failures stay large after shrinking

**Found by** a review of the journal and the history. Seed 2000278 of `backend_ack_before_write` stays at about 2,200 steps.

**Cause.** No sample of its plan fails. Sampling with stress, copies of the witness and 32 chunks were tried.

**Not fixed.** It has no test yet. See [The order and the passes of the shrinker](shrinker.md).
