# A restart after a failed fsync built on pages that were not on the disk

**Found:** by an independent review of the libraries. A thin pool filled up, the nodes stopped and were started again, and confirmed more
campaigns. After the next remount all three were corrupt.

**Cause:** After a failed writeback Linux keeps the pages readable, marks them as clean and reports the error once. The new process's fsync
succeeded, and redb verified the failed commit in the page cache.

**Fix:** At start each 8 MiB of a database is read, evicted from the page cache and read again. Pages that differ, or cannot be read, are
written again and synced.

**Cost:** Each start reads the databases from the device, and twice after a reboot.

**Test:** `commits_after_a_failed_fsync_survive_the_loss_of_the_page_cache` in `syncsim-store/src/disk/database.rs`, on a model of the page
cache.

**Tried:** Evicting the file and verifying what the device has. On ext4 the blocks of the failed writeback then gave EIO until a remount, so
no node started.

**Remains:** Errors of a node's first run name `state.redb.new` instead of `state.redb`.
