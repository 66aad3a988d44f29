# The Raft log's reader stopped at an empty batch

**Found.** By running openraft's storage suite for the first time. No caller reached it: it needs a log that begins after index 0 without a purge marker, or a purge during the read.

**Cause.** A read returns either the part of its range that is on disk or the part in memory. An empty part on disk was taken for the end.

**Fix.** `read_entries` goes on to the rest of the range, so every caller has the fix. Skipping to the tail unconditionally, as a first patch did, would drop entries if a truncation and an append
came during the disk read. So the read starts again after a truncation.

**Test.** `raft::storage_suite`, with and without the log's cache. The suite hands a snapshot directly to another state machine, so a wrapper stages it as a download does.
