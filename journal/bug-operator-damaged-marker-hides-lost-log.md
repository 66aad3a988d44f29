# A damaged `confirmed-log-end` turned its check off

**Found:** by a review of the store, and confirmed by an independent test of the operator's procedures.

**Cause:** Any wrong checksum counted as an interrupted write.

**Fix:** The index is stored in two pages, and either copy suffices. If both are damaged, the node stops.

**Cost:** One more page in each second fsync of a single node.

**Test:** `a_damaged_confirmed_log_end_hides_no_loss` in the store's tests.
