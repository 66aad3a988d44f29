# A flipped bit in a key made a campaign `not found`

**Found:** by an independent test of the farm under faults, in a cold page of a running leader's state file.

**Cause:** redb verifies pages only when it opens a file, and a value's checksum is verified only if its row is found.

**Fix:** The node keeps a checksum of each page in memory, from the scan at start and from its own writes, and verifies every page that redb
reads.

**Cost:** 2 MiB of memory for each GiB of a database, and one hash for each page that is read or written.

**Test:** `key_that_is_damaged_while_the_database_is_open_is_not_taken_for_an_absent_row` in `syncsim-store/src/disk/database.rs`.

**Tried:** Verifying the neighbors of each absent key was rejected, because that reads two values of up to 8 MiB.
