# A local run waited forever on a nearly full disk

**Found by** an independent test of the commands. With 100 MiB free, the progress line repeated without end.

**Cause.** The store pauses leasing below half of `min_free_disk_bytes`, and says so only in its log.

**Fix.** `run` compares the free space with the same threshold at each poll, and exits with 4.

**Test.** `local_campaign_ends_when_its_store_has_too_little_disk_space` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.

**Left.** On a shared farm, a campaign's progress line does not name the pause.
