# `replace-node` ignored a node that was emptied

**Found:** by an independent test of the operator's procedures. One node was emptied, one lagged, and the third was replaced without
`--force`.

**Cause:** The guard counted only nodes whose key had been replaced.

**Fix:** It counts every node that reports `is_rebuilding`, also after a restart, and a revoked one that does not answer. `farm status`
shows such a node, and warns before it offers a replacement.

**Cost:** None.

**Test:** `dead_node_is_replaced_beside_intact_disks_but_not_beside_an_emptied_one` in `syncsim-cli/tests/end_to_end/store_faults.rs`; the
audit of operations.

**Two further cases.** A node that does not answer counted as intact. It now counts as empty, unless it runs on loopback from the operator's directory and its
files there are complete; so a replacement beside stopped remote nodes needs `--force`. An independent test of the store also set a machine up again with the
files of `farm init`, which reported no rebuilding. It does now. The test above has both cases, and `stopped_node_counts_as_intact_only_by_its_files` the exception.
The first case was seen to fail in both tests, and the second in the finder's script.
