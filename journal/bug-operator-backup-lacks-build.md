# A backup of a node without lag could lack confirmed builds

**Found:** by an independent test of the operator's procedures, with a node that received a large build slowly.

**Cause:** A build is confirmed once a majority has it, and no status told what the other nodes lacked.

**Fix:** `get_node_progress` counts the missing blobs, and a node with any has not caught up. A blob that no node has does not count, or one
lost build would block every restart recipe.

**Cost:** A request of protocol version 4.

**Test:** `node_that_lacks_a_blob_has_not_caught_up_and_does_not_count_once_emptied` in `syncsim-cli/tests/end_to_end/store_faults.rs`;
`a_blob_that_no_node_has_does_not_keep_a_node_from_catching_up` in the store's tests.

**Tried:** Listing the missing digests was rejected, because it would show one team the builds of another.

**Remains:** A node of an earlier release does not report its blobs.

**Not fixed** for such a node: [operator_status_ignores_blobs_of_old_node](../tests/known-issues/bugs/operator_status_ignores_blobs_of_old_node).
