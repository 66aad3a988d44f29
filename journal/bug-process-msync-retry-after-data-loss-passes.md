# A failed `msync` lost nothing of a mapped file

**Found.** An independent test of the process host. A server that only repeats a failed `msync` passed 200 of 200 seeds.

**Cause.** `sync_with_data_loss` undid the disk's content but not the mapping's pages, which the end of the handler then stored again.

**Fix.** A failed sync invalidates the mapped files of the device, and the handler reloads them from the disk before a thread runs.
`read_mapped_pages` does that without counting as a read that a storage error could fail.

**Cost.** A comparison of each mapped file after a failed sync.

**Test.** `process_faults::repeated_msync_lacks_only_the_stores_that_a_failure_has_dropped`, for both kinds of failure.
