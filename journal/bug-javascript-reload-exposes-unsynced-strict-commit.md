# A strict commit of a stopped tab was visible but not durable

**Found by** an independent test of engines. A tab reloaded during the sync of a strict IndexedDB commit, and its next start uploaded the record. A power loss then removed it, and a correct engine used its generated key again.

**Cause.** The sync belonged to the tab's process, and ended with it. In Chromium the storage process writes and syncs, before any later transaction. That follows from its design, and was not measured with a power loss.

**Fix.** The browser's profile lists the commits whose sync is running. If the tab or the worker of one has ended, the next transaction first makes a blocking sync.

**Cost.** One blocking sync in each tab that starts a transaction before it has completed. It also covers the commits without strict durability that were made until then.

**Test.** `typescript_stored_state::strict_commit_that_a_reloaded_tab_has_read_survives_a_power_loss`, which failed without the fix.

**Unchanged.** A crash of the whole browser can still fall between the write and the sync, as it can in Chromium.
