# The only store node kept serving after its replacement

**Found:** by an independent test of the operator's procedures. `replace-node` exited with 0, and the old machine confirmed a campaign that
the new one never had.

**Cause:** The command dialed only the new address and refused a revoked server. With no other node, the empty list of deliveries counted as
a success.

**Fix:** The command sends the registry to the revoked machine, on a connection that accepts only a revoked key. The node saves it before it
stops, and stays connected to confirm. Without any confirmation the status is 4.

**Cost:** A revoked node exits 0.5 s later. Replacing a dead only node exits with 4.

**Test:** `only_node_stops_when_it_is_replaced_or_revoked` in `syncsim-cli/tests/end_to_end/store_faults.rs`; the audit of operations.

**A machine that was down at its replacement** was not reached by `farm publish` after a further move or a rotation. The registry now keeps each address at which
a node was revoked, and a revoked key of an earlier authority is recognized as such. Test, seen to fail before:
`publication_stops_a_replaced_node_at_any_earlier_address`.

**Replaced machines that are a majority** formed a second farm when they returned, and confirmed the campaigns of clients with old files until the next `farm publish`. An independent test of the operator's tools found
that with all three nodes replaced. Those machines and clients cannot know of a replacement unless somebody tells them, so each node now sends the registry to every earlier address each 5 s, for good.
What the old machines confirm within that time, or while no current node reaches them, is not in the farm. Test: `replacement_stops_the_old_machine_without_a_command`.
