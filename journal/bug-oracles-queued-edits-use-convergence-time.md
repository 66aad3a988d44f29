# Queued edits used up the time to converge

**Found.** An independent test of the oracles. The design `waiting_edits` failed `state_changed` in 3 of 13,589 `quick` seeds.

**Cause.** The barrier waited for held edits only if some operation had been deferred before it. In these seeds, faults had kept the only
author stopped.

**Fix.** The barrier first runs until an operation is deferred or no edit is queued. The timeout of an engine that defers nothing is
unchanged.

**Cost.** None measured.

**Test.** tests/correct-engines/row_regressions/first-deferred-edit-after-the-barrier.json.
