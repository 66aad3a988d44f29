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
thief after it. The first fix compared the node's time of receipt with the rotation's time, which the registry listed. Independent tests of the operator's tools broke it
with a copy that was written again, and with a command of 0.2.0 before `farm publish`, which dropped the list (reproduced: the revoked key got exit status 0). Wrong clocks broke it too.
A second rotation overwrote the time, which by reading only favored a thief.

**Fix without clocks:** The two cases cannot be told apart, so the node keeps both. It takes every final rotation, which ends the old key there, and retains each record
whose revocations the new registry lacks. Every command adopts the retained records. This needs no field in the registry, so no earlier release can drop it.
Refusing the rotation until it has those revocations was simpler, but a thief could then block it for good by revoking something between each query and delivery.
A node that starts asks its peers for up to 1 s before it accepts a registry, so the old key revokes nothing on a node that was merely stopped.

**Cost:** A thief who reaches a running node that is cut off from the rotation can revoke keys for the whole farm, as on any node before the rotation. One more file.

**Tests:** `node_that_missed_rotations_keeps_its_revocations_but_not_the_old_authority`, seen to fail before, and
`old_authority_revokes_nothing_on_a_node_that_starts_after_the_rotation`. They replace `node_that_missed_a_rotation_keeps_only_the_revocations_from_before_it`, whose second
case demanded the loss of a revocation under a clock that was behind, and the test of the time of receipt. The case with 0.2.0 was rerun by a script and now gives 2.

**A key that `--old-keys` had kept** was dropped by a rotation from a copy from before that command, as an independent test of the operator's tools found. The copy adopted the
raised `min_generation` but no certificate. It now certifies its own key again at the generation at which the other record lists it. Test, not run without the fix, though the finder's script was:
`rotation_from_a_restored_directory_keeps_the_key_that_has_outlasted_the_old_ones`.

**Limits:** The other nodes enforce a retained revocation only after the next command. A node of 0.2.0 retains nothing.
