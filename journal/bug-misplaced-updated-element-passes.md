# A misplaced list element passes under `update_may_win`

**Found by** a review of the journal and the history. An updated element whose insertion is not required may be anywhere, even if nothing was deleted or re-created.

**Cause.** The check of the order was relaxed after a false alarm, further than its cause needed.

**Not fixed.** It has no test yet.
