# The recipe for a restore can undo a revocation

**Found by** an independent test of the store's fixes. A team was revoked, and the operator's directory was restored from an earlier backup. After the recipe "Restoring a backup", the team's certificate worked again on every node.

**Cause.** Read: the recipe copies the older `authority/registry.json` over each machine's only copy. A node could keep its newest registry in a second file.

**Not fixed.** It has no test yet.
