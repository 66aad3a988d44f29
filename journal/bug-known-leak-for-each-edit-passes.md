# A connection that leaked for each edit passed

**Found.** The mutation tests, and an independent test of the known issues. A client that opened a socket for each of 200 edits passed 64 of
64 seeds.

**Cause.** The probes repeated idle time and faults, but no edits.

**Fix.** A process that has opened 16 of its connections after settlement is a suspect. In 1 seed of 8, its last update is then repeated
under new IDs, in rounds of 16, with the criteria of a fault round. Creations are not repeated, because a correct engine may have a
connection for each item.

**Cost.** 16 more edits in 1 seed of 8 with a suspect, and up to 256 more connections for a leak.

**Test.** `leaks::connection_for_each_edit_fails_unless_a_pool_bounds_them` in the simulator tests of the core.

**Other options and limits.** A limit on the count after settlement would fail pools.

**Timers.** A process with 8 timers of one name after settlement gets the same rounds, and fails `timer_leak` by the same criteria. The test is
`leaks::timer_for_each_edit_fails_unless_it_ends`, which was not run without the fix. Storage that grows a little with each edit is no bug of syncsim. Every
log of operations does that, the templates' too, and docs/reference/oracles.md lists it among what no check can decide.

**Custom kinds.** An independent test of the oracles showed a false alarm of this fix. Every custom kind counted as an update, so the probe
created 144 documents, each with its own connection.
 The first remedy repeated only the update of a declared field, so a leak for each creation
or custom edit passed.

What tells the two apart is a restart. An engine that needs a connection or a timer for each item needs them again once it shows those items, and a leak is
gone. So after one round of a creation or a custom kind, all processes restart and are read. The rounds go on only if the node then has less than half of its count. This costs
16 edits and a restart in 1 seed of 8 with a suspect.

**A false alarm of that remedy.** It changed the test's correct engine, which opened its documents' connections only in edits, to open them at a start too.
A review rejected that: a client may connect a document at its first edit, and a restart releases its connections as it does those of a leak. Such a
client failed 2 of 32 seeds. The test's engine is as in 5568291c again.

The next edit of a document tells the two apart. After the restart, the new items are updated with each edit kind of the contract:

| The updates | Then |
| --- | --- |
| Change the items and add nothing | No item needs what its creation has added, so the creation is repeated. |
| Add connections or timers | The last update is repeated on its item. That adds nothing for a correct client, and goes on for a leak in each edit. |
| Do not exist, or change nothing | No verdict. `leak_unjudged_creations` counts it. |

In the last case no fix exists: if an engine can only create, a connection for each creation is a connection for each document. The tests that expected a
failure there are replaced by `creation_leaks` in the simulator tests of the core, whose engine has updates. They cover connections and timers, and built-in and custom
kinds. The cost is 32 edits, a restart and up to 150 minutes for each edit kind, in 1 seed of 8 whose suspect has gained something in a round of creations.

**A regression of that fix.** An independent test of the oracles added a harmless timeout of 5 minutes to each edit, and its leak for each creation passed: the
pending timeouts counted as what the items need. Growth now counts only if it lasts for 75 minutes, and 16 updates of one item first fill the pools that all
items share. `creation_leaks` has both cases. A pool that takes one connection for each of 4 or more recent documents still hides a leak for each creation.

The same test found that a model with `readState`, whose state is one item, got no verdict although it had updates. The probe now takes the elements of the
array or object that the creations have extended for its documents. `creation_leaks` runs its custom kinds on such a state too.

**Not fixed** for an engine without updates, by the argument above. [oracles_creation_leak_without_updates_passes](../tests/known-issues/bugs/oracles_creation_leak_without_updates_passes)
is expected to fail.

**A contract key for the resources of an item, rejected.** Its default must either allow a connection for each item, as today, or forbid it. A prototype forbade it for an engine without updates.
The known issue's leak then failed 2 of 32 seeds. So did a variant that sends on each new connection, as a client with one for each document does. Each default gives one wrong answer, so the key would be
an option and no fix. Today's default at least lists the case as untested.
