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
`leaks::timer_for_each_edit_fails_unless_it_ends`, which was not run without the fix. A leak for each creation equals a timer for each item, and
still passes in [oracles_timer_leak_for_each_edit_passes](../tests/known-issues/bugs/oracles_timer_leak_for_each_edit_passes). Storage that grows a little with each edit is no bug of syncsim. Every
log of operations does that, the templates' too, and docs/oracles.md lists it among what no check can decide.

**Custom kinds.** An independent test of the oracles showed a false alarm of this fix. Every custom kind counted as an update, so the probe
created 144 documents, each with its own connection. It now repeats only the update of a declared field. The same test has that case. A
custom model's leak for each edit thus passes, as it did before.
