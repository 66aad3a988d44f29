# Deleted campaigns did not count as free space

An independent test of the store filled a farm and deleted a third of its campaigns. The next one was still refused.

**Cause.** Admission saw only the file system, and the state file is rewritten only when half of it is free.

**Fix.** The leader adds what deletions have freed in the state file, for admission and for the pause of leasing. The log and
builds cannot use those pages, so they count only while the file system has a quarter of `min_free_disk_bytes`. That much of
the minimum is all that is certain to stay free.

**Test.** `the_free_pages_of_the_state_file_count_while_the_disk_has_room`.
