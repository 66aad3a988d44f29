# A migration read an empty store

**Found.** An independent test of the JavaScript host. An upgrade that called `getAll` and then `deleteObjectStore` got no records, and 10 of 10 seeds failed `recovery`.

**Cause.** Records are loaded when the transaction begins, after the listener has deleted the store, and only existing stores were loaded.

**Fix.** An upgrade loads the deleted stores too. An abort also restores the key generator, which an explicit key had left advanced.

**Cost.** An upgrade reads the stores that it deletes.

**Test.** The probes `indexed_db_upgrade_reads_a_store_that_it_deletes` and `indexed_db_abort_restores_the_key_generator`.
