# A read was `is_unchanged` after another tab's write

**Found by** an independent test of the process host, as a lead. A driver that compares the flag with a shared file failed 2 of 10 seeds with edits at equal times.
Our first engine had only insertions, which need no read, and passed 600 seeds.

**Cause.** The flag considered only the node's own handlers, so a driver answered from a copy that another tab had outdated.

**Fix.** A node that shares its device never gets the flag. Such a tab reads its notebook about twice for each edit instead of once.

**Test.** `process_host::read_is_not_unchanged_after_another_tab_has_written`, whose project failed before the fix.
