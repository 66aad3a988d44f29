# A recovered node could stop for a run that had ended

**Found:** in the design of [recovery](store-recovery.md), which accepted it.

**Cause:** An earlier run whose clock was ahead has a greater boot ID. If only an absent minority knew it, the node heard of it after its
recovery.

**Fix:** A superseded node closes its connections and listens for 10 s. If a peer calls, no other process serves that peer, and the node
opens its files and recovers again, at most once a minute. The old run's tasks keep the old ID.

**Cost:** A superseded process exits 10 s later.

**Test:** `node_that_its_peers_call_outlasts_another_run_with_a_greater_boot_id` in `syncsim-cli/tests/end_to_end/store_faults.rs`.
