# After a failed `--new-key`, `--old-keys` revoked the only key

**Found:** by a review of the authority, and confirmed by an independent test of the operator's procedures.

**Cause:** The registry listed the key before its file existed.

**Fix:** The key is saved as `private.key.next` first, and any later command installs it if the registry lists it. That move, and that of a
replaced node's data, are synced.

**Cost:** None.

**Test:** `new_key_of_an_interrupted_command_is_either_installed_or_not_listed` in `syncsim-farm/src/authority/tests.rs`.
