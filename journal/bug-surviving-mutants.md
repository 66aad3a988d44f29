# 14 mutants that strand or misapply edits pass

**Found by** a review of the journal and the history. In 7, a connected tab does not push a closed tab's outbox. In 5, an operation overtakes the creation of a note that is also deleted or re-created. In 2, a tab misses another's confirmation or epoch.

**Cause.** For the first 7, the chain `handover` closes only offline tabs. No failing plan was constructed for any of the 14.
**Fix for the kind of defect.** The chain `connected_handover` reloads a tab at its client's last edit, and closes it 5 to 100 ms later, often before it has connected. It needs only the
fault `tab`. A stdio engine with the defect of the first 7 passed 40 `quick` seeds before, and now fails 1 of them. Its first form also reloaded the tabs of revoked clients, and
a stale revocation in a frozen tab then failed only 1 of 1,000 seeds, below the 3 that its test demands. So it omits revoked and frozen clients.

**Test.** `outbox::connected_tab_that_does_not_push_the_outbox_of_a_closed_one_fails`, in which 9 of 100 seeds fail. It was not run without the chain.

**Not fixed.** All 7 mutants still pass 1,000 `quick` and 20 `release` seeds. In all four traces of the reference engine that were read, another tab connected or started soon after the
close. Dropping the closed tab's message instead of reloading it was not tried.
tests/mutation/survivors/reference.toml lists them; see [Testing the oracles by mutation](mutation.md).

The other 7 need an interleaving that the presets rarely reach. That is the documented limit of sampling, which docs/bug-detection.md lists, and no oracle is known to accept their wrong states.
