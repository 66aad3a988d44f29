# With an fsync of 2 s, no leader was elected

**Found:** by an independent test of the farm under faults. The term rose to about 50 in 120 s.

**Cause:** The election timeout is below the fsyncs of one election, and a vote request timed out after 2 s.

**Fix:** From the fourth term without a commit, a node delays its next election by 2 s, doubling up to 32 s, plus up to half. A vote request
has 30 s. The case then took 27 s.

**Cost:** After four failed elections in a row, the next one comes later.

**Test:** `nodes_with_slow_disks_elect_a_leader` in `syncsim-cli/tests/end_to_end/store_faults.rs`.

**Remains:** A small append still times out after 3 s. With an fsync of 3.5 s or 5 s on all three nodes, one `campaign cancel` was still confirmed. With 8 s
it exits with 4, which is not fixed: [store_slow_fsync_stops_farm](../tests/known-issues/bugs/store_slow_fsync_stops_farm).
