# A race between two calls of `node:zlib` passed

**Found by** an independent test of the JavaScript host. A read-modify-write around `gunzip` and `gzip` passed, and kept 1 of 10 edits on Node.

**Cause.** [The delays of asynchronous calls](bug-javascript-async-fs-race-passes.md) left out `node:zlib`.

**Fix.** Its callbacks and streams, `CompressionStream` on Node, and the reads of a `Blob` in a browser get the same delays.

**Cost.** A timer for half of these calls.

**Test.** The feature `compression` of `typescript_node_defects::request_can_run_between_two_asynchronous_calls`. Its defective engine passed all 30 seeds before the fix.
