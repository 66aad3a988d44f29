# 14 mutants that strand or misapply edits pass

**Found by** a review of the journal and the history. In 7, a connected tab does not push a closed tab's outbox. In 5, an operation overtakes the creation of a note that is also deleted or re-created. In 2, a tab misses another's confirmation or epoch.

**Cause.** For the first 7, the chain `handover` closes only offline tabs. No failing plan was constructed for any of the 14.

**Not fixed.** tests/mutation/survivors/reference.toml lists them. See [Testing the oracles by mutation](mutation.md).

**Test.** [oracles_connected_tab_strands_edit](../tests/known-issues/bugs/oracles_connected_tab_strands_edit) has the defect of the first 7 in a small stdio engine, because a mutant needs a build of its own.
A tab that also ignores the shared outbox after a reconnect is caught. The other 7 need an interleaving that the presets rarely reach. That is the documented
limit of sampling, which docs/bug-detection.md lists, and no oracle is known to accept their wrong states.
