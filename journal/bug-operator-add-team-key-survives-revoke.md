# A key from `add-team` survived `revoke` after a restore of the directory

**Found:** by an independent test of the operator's procedures. The revoked team kept submitting campaigns although `revoke` exited with 0.

**Cause:** A merge replaced a holder's whole record, which forgot the newer key. `revoke` then covered only the generations that it knew.

**Fix:** A merge keeps every key and revocation of both records, and `add-team` asks the store nodes first. For teams and workers, the
generation of a key or revocation is at least the time in milliseconds, so it also covers keys that nobody has reported. Released nodes
enforce that unchanged.

**Cost:** `add-team` waits up to 5 s for a node that does not answer. A released program issues no further key to such a holder.

**Test:** `revocation_covers_the_keys_of_every_copy_of_the_directory` in `syncsim-farm/tests/registry.rs`; the audit of operations.

**Tried:** Letting `add-team` publish. A key from a stray copy of the directory was then listed, and outlasted a rotation.

**A clock that was ahead** still gave a key a generation above the revocation. A key's time, in units of 16 s, is now only the lower 28 bits, and each revocation raises
the upper ones to at least its own time. If every node answers, `--old-keys` certifies the newest key again at such a generation. Test, seen to fail before:
`revocation_covers_an_unreported_key_from_a_clock_that_was_ahead`.

An independent test of this fix found two regressions, both from a restored directory while no node answered. `--old-keys` lifted a revoked key above its revocation,
and upper bits in hours let two revocations outrun a later one. Test: `restored_directory_without_a_node_neither_revives_nor_misses_a_key`.

**Revocations that did not know of each other** were still ordered by their clocks, so a key after the one with the faster clock survived the other. No single number
can order them. Each revocation now has a random ID, and each certificate states the IDs that its issuer knew. A key is revoked if a record has an ID that the certificate lacks,
unless that record lists the key, as after `--old-keys`. The generations stay, for nodes of 0.2.0. Tests, seen to fail before:
`revocation_covers_a_key_that_another_copy_issued_after_its_own_revocation` and `revocation_of_old_keys_covers_an_unreported_key_while_a_node_is_silent`.
Two runs of 70 random commands, outages and restores, with clients of three releases, agreed with a model of the keys.

**Cost:** A revocation also ends a key that was issued later in real time, by a directory that lacked it and reached no node; the next command warns. A certificate grows by
9 bytes for each revocation of its holder, so the 64 KiB of a handshake message allow about 7,000.

## Generations without clocks

An independent test with mixed releases showed that `add-team` and `renew --new-key` of released programs then exited with 2: "has had 16000 keys". They take a generation for a count. A review
added that clocks chose among two keys for `--old-keys`.

**Fix:** With the IDs, the time in a generation served only earlier releases, so generations count again, and the authority reads no clock for them.

- A revocation skips 64 generations, for unreported keys where a released program ignores the IDs.
- A released command states no IDs in its certificates. If no node has heard of a revocation, the next command therefore extends it by generation to each such key that only the nodes list.
- Two copies that continue from one record give two keys the same generation. `--old-keys` refuses then, because any choice may revoke the key that is in use. A key that follows both skips a generation, which ends that state.

**Rejected,** by reasoning: a coarse time in the generation, because 16,000 values leave no room for keys; the time in the registry's version, which released nodes do not compare with a certificate.

**Cost:** Released commands reach their limit after about 240 revocations of one holder. A store node of an earlier release admits an unreported key from a copy that has made
a revocation of its own, which right clocks had prevented. So does any node for such a key of a released command. The releases cover no unreported key at all.

**Tests:** `key_of_the_released_program_works_after_a_revocation_and_ends_with_the_next`, `generations_stay_within_the_limit_of_earlier_releases` and
`revocation_of_old_keys_needs_a_key_that_follows_those_of_both_copies`. They were not run without the fix; the former known-issue test failed before. The tests with wrong clocks now have a copy that is 1 or 70 keys
or revocations ahead, which is what a clock had caused: `revocation_covers_an_unreported_key_of_a_higher_generation` is the former test of the clock that was ahead.
