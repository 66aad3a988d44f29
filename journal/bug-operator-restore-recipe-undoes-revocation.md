# The recipe for a restore can undo a revocation

**Found by** an independent test of the store's fixes. A team was revoked, and the operator's directory was restored from an earlier backup. After the recipe "Restoring a backup", the team's certificate worked again on every node.

**Cause.** The recipe deletes the data directory, and copies the older `authority/registry.json` over the node's other copy.

**Fix.** A store node keeps a third copy, `enforced-registry.json`, which the released recipe does not touch. The authority reads those of its own directory too.

**Cost.** One more file and two fsyncs for each change of the registry. If the restored directory has changed the registry since, a node keeps its own until
`farm publish` merges both.

**Test.** `node_keeps_a_revocation_without_its_data_and_with_an_earlier_registry_file`, seen to fail before.
