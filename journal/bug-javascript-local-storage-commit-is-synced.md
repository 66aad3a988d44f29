# A commit of `localStorage` survived every power loss

**Found.** An independent test of the JavaScript host. Chromium lost an item in a power loss 12 s after its write, in 2 of 2 runs, although the item survived a kill. Reading the
cookie jar also showed that it had no size limit, and let a script replace an `HttpOnly` cookie.

**Cause.** The host synced each commit, so that it could alternate between two files.

**Fix.** It syncs none, and uses ten files in turn, of which an older one has always been written back. A cookie of more than 4,096 bytes is ignored, and so is a script's
attempt to set or replace one with `HttpOnly`.

**Cost.** A device keeps up to ten copies of its `localStorage`.

**Test.** `typescript_browser_defects::commit_of_local_storage_is_not_synced`, and the probe `script_cannot_set_every_cookie`. The test of an engine that waits for the commit now also waits for the writeback.
