# A replaced machine stopped the current store nodes

**Found:** by an independent test of the operator's procedures. The old machine started with the registry of a stale copy of `authority/` that revoked the other nodes, and those exited within 5 s.

**Cause:** Store nodes keep sending the registry to the earlier addresses of replaced nodes, and accept a revoked key there. The header that reports a caller's revocation is unsigned, and counted from that peer too.

**Fix:** It counts only from a store node with a valid key.

**Cost:** None.

**Test:** `revoked_machine_cannot_report_the_revocation_of_a_current_node`. It was not run without the fix; the finder's script failed before and passes now.
