# With an fsync of 2 s, no leader was elected

**Found:** by an independent test of the farm under faults. The term rose to about 50 in 120 s.

**Cause:** The election timeout is below the fsyncs of one election, and a vote request timed out after 2 s.

**Fix:** From the fourth term without a commit, a node delays its next election by 2 s, doubling up to 32 s, plus up to half. A vote request
has 30 s. The case then took 27 s.

**Cost:** After four failed elections in a row, the next one comes later.

**Test:** `nodes_with_slow_disks_elect_a_leader` in `syncsim-cli/tests/end_to_end/store_faults.rs`.

**Slower fsyncs** still stopped the farm, and made workers count as lost. In the simulation, one campaign had 25 to 207 expired leases with fsyncs of 2 to 6 s, and
did not end with 9 s. Three timeouts changed:

- An append's timeout now grows with the peer's last latency, by up to 20 s.
- A worker that waits for a commit is not silent.
- A client waits 60 s for a reply instead of 15 s if the node still leads. With only the first two changes, 6 s still stopped a farm of five nodes. Waiting longer
  only after a first timeout passed the simulation, but with 8 s `campaign cancel` exited with 4 at that first timeout.

With 9 s, a farm had a leader about 4 minutes after losing one, and no lease expired. Above 10 s a disk counts as stalled. Test:
`farm_with_slow_fsyncs_ends_a_campaign_and_loses_no_worker`, seen to fail before, and `late_reply_is_awaited_only_from_a_node_that_still_leads`.
