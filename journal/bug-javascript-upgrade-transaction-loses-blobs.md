# A power loss destroyed the blobs of an IndexedDB upgrade

**Found by** an independent test of the JavaScript host. A correct migration of blob records failed `durability` in 7 of 40 seeds, and Chromium kept them in 3 of 3 power losses.

**Cause.** [The model of large values](bug-javascript-indexeddb-large-value-lost.md) synced only transactions with `durability: "strict"`, which an upgrade cannot ask for.

**Fix.** An upgrade commits like a strict transaction.

**Cost.** The first `open` of a database waits for a sync.

**Test.** `typescript_browser_defects::upgrade_is_as_durable_as_a_strict_commit`. Its correct engine failed 3 of 4 seeds before the fix.
