# 14 mutants that strand or misapply edits pass

**Found by** a review of the journal and the history. In 7, a connected tab does not push a closed tab's outbox. In 5, an operation overtakes the creation of a note that is also deleted or re-created. In 2, a tab misses another's confirmation or epoch.

**Cause.** For the first 7, the chain `handover` closes only offline tabs. No failing plan was constructed for any of the 14.
**Fix for the kind of defect.** The chain `connected_handover` reloads a tab at its client's last edit, and closes it 5 to 100 ms later, often before it has connected. It needs only the
fault `tab`. A stdio engine with the defect of the first 7 passed 40 `quick` seeds before, and now fails 1 of them. Its first form also reloaded the tabs of revoked clients, and
a stale revocation in a frozen tab then failed only 1 of 1,000 seeds, below the 3 that its test demands. So it omits revoked and frozen clients.

**Test.** `outbox::connected_tab_that_does_not_push_the_outbox_of_a_closed_one_fails`, in which 9 of 100 seeds fail. It was not run without the chain.

**The chain did not catch the 7.** They still passed 1,000 `quick` and 20 `release` seeds. In the traces that were read, the edit went to another tab, the close preceded it, or a fault made another tab reconnect soon after.

**Fix.** A probe on the idle system, in 1 seed of 8 with tabs: a tab reloads, makes an edit, and closes at its first acknowledgement. `convergence` and `durability` then judge the result. Six of the mutants fail it.
The seventh omits the notification of a new epoch, and is equivalent: every tab reconnects after a restore, and pushes the shared outbox after the response with that epoch.

**Cost.** Two more settlement timeouts and a read in those seeds, which have another trace hash on a new build.

**Test.** `outbox::outbox_of_a_closed_tab_is_checked_although_the_faults_of_the_plan_repair_it`, and one of the mutants in CI's sample. The survivors' list had it before the probe.

The other 7 need an interleaving that the presets rarely reach. That is the documented limit of sampling, which docs/internals/bug-detection.md lists, and no oracle is known to accept their wrong states.
