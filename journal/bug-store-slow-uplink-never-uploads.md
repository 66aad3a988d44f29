# A client with an uplink of 5 Mbit/s could not upload several large files

**Found:** by an independent test of the store. Seven commands sent 70 MiB, and each exited with 4.

**Cause:** 16 MiB were in flight, and each request had 15 s.

**Fix:** Uploads, and downloads from store nodes, use the [transfer window](bug-store-slow-link-never-recovers.md). The case then took 78 s
for 43 MiB.

**Cost:** A transfer starts with one chunk, and doubles with each round trip.

**Test:** `concurrent_transfers_complete_on_a_link_of_128_kib_per_second` in `syncsim-farm/tests/client.rs`.
