# `readFileSync` returned a buffer that owned its `ArrayBuffer`

**Found by** an independent comparison with Node. A server that decodes `readFileSync(path).buffer` cannot restart on Node, and passed.

**Cause.** Node takes a result of less than 4 KiB from its pool, and a short result of compression from a chunk of 16 KiB. The host allocated both exactly.

**Fix.** They are slices of the node's pool and of such a chunk.

**Cost.** One more copy of each such result.

**Test.** The probe `results_that_are_slices`. A comparison with Node showed the exact sizes before the fix.
