# `node.storage.put` never threw

**Found.** An independent test of the JavaScript host. An engine that caught storage errors and repeated its calls failed 15 of 30 seeds with `unhandled_storage_error`.

**Cause.** The changes of `node.storage` and `node.files` were effects, which have no result.

**Fix.** If the contract has `storage_error` without `exitsOnStorageError`, they are calls, and throw. The core gained `try_set_file_length` and `try_rename_file` for that.
A failed sync also discards the process's copy of the store, which could show writes that the failure had undone.

**Cost.** One round trip for each change, for those contracts only.

**Test.** `typescript_browser_defects::storage_call_throws_its_error`.
