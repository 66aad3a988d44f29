# Clients looped between two nodes that were cut off

**Found:** by an independent test of the farm under faults. Three of five nodes had a leader, which no client or worker reached.

**Cause:** A follower that is cut off keeps naming its last leader. After that one failed, the client went to the next ID, which was the
same follower.

**Fix:** A client tries a node again only after it has tried all others.

**Cost:** None.

**Test:** `cycle_of_stale_hints_does_not_hide_the_leader` in `syncsim-farm/tests/client.rs`.
