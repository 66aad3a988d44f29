# `replace-node` ignored a node that was emptied

**Found:** by an independent test of the operator's procedures. One node was emptied, one lagged, and the third was replaced without
`--force`.

**Cause:** The guard counted only nodes whose key had been replaced.

**Fix:** It counts every node that reports `is_rebuilding`, also after a restart, and a revoked one that does not answer. `farm status`
shows such a node, and warns before it offers a replacement.

**Cost:** None.

**Test:** `dead_node_is_replaced_beside_intact_disks_but_not_beside_an_emptied_one` in `syncsim-cli/tests/end_to_end/store_faults.rs`; the
audit of operations.

**Remains:** A node that was emptied, was never replaced and does not answer counts as intact. Counting it would refuse every replacement on
a stopped farm.
