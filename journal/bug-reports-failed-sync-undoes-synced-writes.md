# A failed sync undid synced writes

**Found.** An independent test of the Rust SDK and its reports. SQLite syncs its WAL at a commit, and again for a checkpoint in the same
handler. If the second sync failed with data loss, the commit was rolled back: 3 of 400 `quick` seeds with frequent checkpoints.

**Cause.** A blocking sync returns at once, but commits its writes when it completes in virtual time. The failure dropped them at its call.

**Fix.** A failure drops nothing if a blocking sync that has already returned covers content in its scope.

**Cost.** If the two scopes overlap only in part, the rest is not dropped either.

**Test.** `storage_faults::failed_sync_keeps_the_writes_of_an_earlier_blocking_sync_in_its_handler`, which also checks that a sync of
another file protects nothing.

**Other options and limits.** Committing at the call would hide every crash during a sync.
