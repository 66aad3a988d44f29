# Random IndexedDB programs differed from Chromium

**Found by** an independent comparison with Chromium. After [the first fixes](bug-javascript-indexeddb-migration-reads-nothing.md), 10 of its 150 random programs still differed.

**Cause.** Four faults of fake-indexeddb:

- A request with an explicit key advanced the key generator although a unique index rejected it.
- `index(name)` returned the deleted index after an upgrade had replaced it.
- A second `deleteIndex` of one name did not throw.
- After a rename, the transaction listed the stores that it had deleted.

**Fix.** The bundler corrects the library. The 150 programs and 700 new ones then gave Chromium's results.

**Cost.** None known.

**Test.** The probes `indexed_db_failed_request_keeps_the_key_generator` and `indexed_db_upgrade_replaces_an_index_and_renames_a_store`. The first failed without the fix; the test stops at the first difference.

**Not a bug.** Dexie 4.4.7 rejects `where("a").above(1)` with `DataError` if the only index is `[a+b]`. It does so in Chromium too.
