# A restored directory could not renew an expired farm

**Found:** by an independent test of the operator's procedures. `renew` and `publish` exited with 4, and the farm stayed stopped. Release 0.2.0 has the bug too.

**Cause:** The authority refused the expired nodes, so it merged nothing. Its renewal then had a lower registry version than the certificate that a node presented, and did not count.

**Fix:** The query that precedes each command accepts a store node whose key has expired but is not revoked.

**Cost:** Whoever has such a key and the node's address can report revocations to the authority, as before the expiry.

**Test:** `restored_directory_renews_a_node_that_has_expired`. It was not run without the fix; the finder's script failed before.

**A new key for a team that the restored directory lacked** came without `client.toml`, as another independent test saw. Saving a team's key now writes that file if it is missing.
Test, not run without the fix: `restored_directory_writes_all_files_with_the_new_key_of_a_later_team`.
