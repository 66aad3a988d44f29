# A default commit of IndexedDB was not durable after the documented 30 s

**Found by** an independent test of the JavaScript host. A client that waited 30 s, as the manual said, failed `durability`.

**Cause.** The manual gave the time at which the host started its sync. Linux may take 35 s, since it looks every 5 s for pages that have been dirty for 30 s, so the manual and the host were both too kind.

**Fix.** The host syncs after 35 s, and the manual says 36 s, as for the other kinds of storage.

**Cost.** An engine that acknowledges after 31 to 35 s now fails.

**Test.** `typescript_browser_defects::default_commit_needs_the_whole_writeback`. Its defective engine passed all 4 seeds before the fix.
