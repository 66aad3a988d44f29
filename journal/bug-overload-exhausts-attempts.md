# Overload once gave `attempts_exhausted`

**Found by** a review of the journal and the history. It was seen once, at a load of 120.

**Cause.** Presumably time in the run queue counted against the handler. That time is now subtracted, but three reruns did not show the bug, so the fix is unverified.

**Not fixed.** It has no test yet. See [Hangs](hangs.md).
