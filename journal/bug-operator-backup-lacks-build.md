# A backup of a node without lag could lack confirmed builds

**Found:** by an independent test of the operator's procedures, with a node that received a large build slowly.

**Cause:** A build is confirmed once a majority has it, and no status told what the other nodes lacked.

**Fix:** `get_node_progress` counts the missing blobs, and a node with any has not caught up. A blob that no node has does not count, or one
lost build would block every restart recipe.

**Cost:** A request of protocol version 4.

**Test:** `node_that_lacks_a_blob_has_not_caught_up_and_does_not_count_once_emptied` in `syncsim-cli/tests/end_to_end/store_faults.rs`;
`a_blob_that_no_node_has_does_not_keep_a_node_from_catching_up` in the store's tests.

**Tried:** Listing the missing digests was rejected, because it would show one team the builds of another.

**A node of an earlier release** does not report its blobs, and still counted as caught up. `farm status --wait` now lists the builds of all campaigns that its
certificates can read, and asks such a node for the first chunk of each blob. That costs a request for each campaign, and up to 512 KiB for each blob and old node.
A build without a campaign is not checked. Test: `released_node_that_lacks_a_blob_has_not_caught_up`; an expected-failure test showed the bug before.

**A backup during a submission,** a lead of a review, is not a bug. A campaign that is confirmed between the status and the stop can be in the copy without its blobs, but a backup promises only what
precedes the status. An independent test saw that for 1 of 300 such campaigns. With the blobs deleted from a backup of three nodes, the restored farm caught up, and the campaign stayed queued with no verdict. The next `run` with that build
uploaded it again, and both campaigns passed. The recipe now says so.
