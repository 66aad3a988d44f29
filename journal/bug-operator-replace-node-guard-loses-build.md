# `replace-node` accepted a replacement that still copied builds

**Found:** by an independent test of the operator's procedures. A second replacement needed no `--force` while the first was recovering, and
a confirmed build was lost.

**Cause:** The guard took any applied entry for the node's data, but a node installs the snapshot before it copies the log's end and the
blobs.

**Fix:** A node that starts without a log records `is_rebuilding` in `store.json` until it has recovered, and reports it. The guard counts
those nodes. A recovering node with an intact disk does not count, so one replacement still revives a stalled farm.

**Cost:** Two more fsyncs at the end of a rebuild. A recovering replacement of an earlier release always counts as empty.

**Test:** `node_that_lacks_a_blob_has_not_caught_up_and_does_not_count_once_emptied` in `syncsim-cli/tests/end_to_end/store_faults.rs`.
