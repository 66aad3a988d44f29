# A rotation from a restored directory undid a revocation

**Found:** by a review of the authority, and confirmed on a real farm whose nodes were stopped during the rotation.

**Cause:** A registry with more authorities replaced any other, so that the old key could not block a rotation.

**Fix:** A rotation that no majority has answered is provisional, and replaces no registry with a revocation that it lacks. The next command
that reaches a majority adopts those revocations, but no keys, and makes it final. A final rotation replaces everything, as before.

**Cost:** A field in the registry, which released programs ignore.

**Test:** `rotation_from_a_restored_directory_undoes_no_revocation` in `syncsim-farm/tests/registry.rs`; the audit of operations.

**Tried:** Two designs were rejected. If a rotation needed a majority, the old key could block it by revoking the nodes. If nodes kept all
earlier revocations, the old key could still revoke through a node that had missed the rotation.

**Remains:** A revocation is lost if only a minority has it, and that minority is down during the rotation from a restored directory.
