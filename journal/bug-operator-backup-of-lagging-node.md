# `farm status --wait` accepted a lagging node

**Found:** by an independent test of the operator's procedures. A follower was cut off from its peers, the backup recipe copied it, and the
restored farm lacked a complete campaign.

**Cause:** A node counted as caught up once the leader had ever matched it in its term.

**Fix:** The command keeps the log ID of the leader's first answer. A node has caught up once `get_node_progress`, which waits for the
node's own fsync, shows that entry as applied and no blob as missing. The advice names the other nodes.

**Cost:** One more request for each node. Without `--wait`, the command takes up to 1 s longer while a node lags.

**Test:** `node_that_lacks_entries_has_not_caught_up` in `syncsim-cli/tests/end_to_end/store_faults.rs`.
