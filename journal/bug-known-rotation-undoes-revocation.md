# A rotation from a restored directory undid a revocation

**Found:** by a review of the authority, and confirmed on a real farm whose nodes were stopped during the rotation.

**Cause:** A registry with more authorities replaced any other, so that the old key could not block a rotation.

**Fix:** A rotation that no majority has answered is provisional, and replaces no registry with a revocation that it lacks. The next command
that reaches a majority adopts those revocations, but no keys, and makes it final. A final rotation replaces everything, as before.

**Cost:** A field in the registry, which released programs ignore.

**Test:** `rotation_from_a_restored_directory_undoes_no_revocation` in `syncsim-farm/tests/registry.rs`; the audit of operations.

**Tried:** Two designs were rejected. If a rotation needed a majority, the old key could block it by revoking the nodes. If nodes kept all
earlier revocations, the old key could still revoke through a node that had missed the rotation.

**A revocation that only a stopped minority had** was still lost. Such a node's registry looks the same whether the operator revoked before the rotation or a
thief after it, so only a clock can tell them apart. The registry now lists each node that has missed a rotation, with the rotation's time. That node keeps a
registry with further revocations if it got it earlier, and the next command adopts them. Test, seen to fail before:
`node_that_missed_a_rotation_keeps_only_the_revocations_from_before_it`.

An independent test of this fix lost the time of receipt when a copy of the registry was written again. Equal copies now have the time of the earliest
(`equal_copies_have_the_time_of_the_earliest`). A command of an earlier release between the rotation and `farm publish` drops the list.

**Limits:** The other nodes enforce that revocation only after the next command. It is lost if the node's clock is ahead of the operator's by more than
the time between the two commands. Exiting with 4 for a revocation without a majority needs no clock, but breaks the documented statuses.
