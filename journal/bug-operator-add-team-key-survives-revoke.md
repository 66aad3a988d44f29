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

**Limits:** Revocations that do not know of each other are ordered by their clocks. So are keys under `--old-keys` while a node is silent, now only to 16 s.
