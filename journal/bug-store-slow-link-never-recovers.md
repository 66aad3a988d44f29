# A node behind a link of 10 Mbit/s never recovered

**Found:** by an independent test of the store. An emptied node received 154 MiB of a 32 MiB build without completing it.

**Cause:** 16 MiB were in flight on one connection, so all requests timed out together. Each probe for a blob also transferred a chunk from
every peer.

**Fix:** A transfer window allows one chunk plus what the last 2 s have delivered. A probe of version 4 has no content. The case then took
37 s for 43 MiB.

**Cost:** A transfer starts with one chunk, and doubles with each round trip.

**Test:** `concurrent_transfers_complete_on_a_link_of_128_kib_per_second` in `syncsim-farm/tests/client.rs` tests the window through the
client.

**Tried:** Longer timeouts were rejected, because the connection's keep-alive waits behind the same data. Probes inside the window could
deadlock, because they are not polled during a copy.
