# The only store node kept serving after its replacement

**Found:** by an independent test of the operator's procedures. `replace-node` exited with 0, and the old machine confirmed a campaign that
the new one never had.

**Cause:** The command dialed only the new address and refused a revoked server. With no other node, the empty list of deliveries counted as
a success.

**Fix:** The command sends the registry to the revoked machine, on a connection that accepts only a revoked key. The node saves it before it
stops, and stays connected to confirm. Without any confirmation the status is 4.

**Cost:** A revoked node exits 0.5 s later. Replacing a dead only node exits with 4.

**Test:** `only_node_stops_when_it_is_replaced_or_revoked` in `syncsim-cli/tests/end_to_end/store_faults.rs`; the audit of operations.

**Remains:** `farm publish` knows only a node's first and current address, so it cannot reach a machine in between that was down at its
replacement.
