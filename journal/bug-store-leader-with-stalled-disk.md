# A leader with a stalled disk kept leading

**Found:** by an independent test of the store, which blocked the leader's fsyncs. No new build could be saved.

**Cause:** The followers' fsyncs commit each entry, and nothing watched the leader's own disk.

**Fix:** While a read, write or fsync has been blocking for 10 s, a node sends no appends and asks for no votes. The others elect a leader.

**Cost:** An fsync of over 10 s on the leader causes an election.

**Test:** `leader_with_a_stalled_disk_is_succeeded` in `syncsim-cli/tests/end_to_end/store_faults.rs`.
