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

**Clocks choose among two keys.** Of two reported keys from copies that do not know of each other, `--old-keys` takes the one with the later clock for the newest. That is no bug: only real time
orders them, and docs/farm/guarantees.md lists it. But two keys of one unit of 16 s both stayed valid. The command now refuses that. Test, not run without the fix: `revocation_of_old_keys_refuses_to_keep_two_keys_of_one_generation`.

## Not fixed for released programs

They take a generation that holds a time for a count of keys, and exit with 2: "has had 16000 keys". An independent test with mixed releases showed that for `renew --new-key` of 823fabe and `add-team` of 0.2.0.
Those programs are [no longer supported](farm-versions.md#one-previous-version) beside a current farm.
