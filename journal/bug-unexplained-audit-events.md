# Two events of the farm's audit are unexplained

**Found by** a review of the journal and the history. One `trace` exited with 3 and passed when repeated, and one upgrade test took 675 s.

**Cause.** Unknown. The message of `trace` was lost; a changed `node` is only inferred.

**Not fixed.** It has no test yet. See [A black-box audit of the farm](audit.md).
