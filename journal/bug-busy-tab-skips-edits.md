# A busy tab makes nearly all edits be skipped

**Found by** a review of the journal and the history. This was read, not run: a lease that is renewed every 200 ms reaches the limit, and the campaign may still pass.

**Cause.** After 33 disturbed attempts, a read and its edit are skipped.

**Not fixed.** It has no test yet.
