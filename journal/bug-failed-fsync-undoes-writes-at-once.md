# A failed fsync undid its writes at once

**Found.** A review of the journal and the history. Linux keeps those writes readable and loses them later, so an engine that restarts and
trusts them passed.

**Cause.** The simulated disk discarded the writes when it reported the error.

**Fix.** The failure `sync_with_delayed_loss` marks the writes of files clean, and records the bytes that the disk has in their place. A later
write or truncation that reaches the disk removes its range from that record, and a power loss applies the rest. Plans have this failure if the
contract declares the fault `delayed_write_loss`. Every output lists the fault as untested otherwise.

| Option | Result |
| --- | --- |
| Make it part of `storage_error` | Every release documents that an exit and a recovery survive that fault, and SQLite does no more. Such engines would fail, and the users of SQLite could not fix theirs. With the fault added to its contract, examples/sqlite-rows failed 11 of 279 `quick` seeds; without it, none of 3,000 from the same first seed. |
| Keep the writes readable only until the process ends | It finds no engine that trusts them after a restart. Not built. |
| A declared fault | Chosen, as for every fault since the first release. |

The loss is by bytes, not by pages. On Linux, a later append to the same page saves the lost bytes by chance, which no engine can rely on.
The key-value store still undoes its writes at once, because an engine cannot rewrite its log.

**Cost.** An engine that declares `FaultKind::KNOWN` gets the fault. The reference engine trusts the page cache and does not declare it: a rewrite at each
start would take the crash triggers that are aimed at its compaction.

**Test.** `storage_faults::engine_that_trusts_the_writes_of_a_failed_sync_after_a_restart_loses_them`, whose first case is the earlier disk, and
`delayed_loss_destroys_exactly_the_bytes_that_no_later_sync_has_covered`, which compares 300 random histories with a model.

**Not fixed** for a contract without that fault, and for the key-value store, for the reasons above. Every output lists the fault as untested for such a contract.
The key-value store stands for a database, whose reads are valid once a sync has succeeded. If it lost such a value later, every engine that believes its reads would fail, correct ones included.
[oracles_failed_fsync_undoes_writes](../tests/known-issues/bugs/oracles_failed_fsync_undoes_writes) covers the first case, and is expected to fail.
