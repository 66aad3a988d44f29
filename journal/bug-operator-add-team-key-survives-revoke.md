# A key from `add-team` survived `revoke` after a restore of the directory

**Found:** by an independent test of the operator's procedures. The revoked team kept submitting campaigns although `revoke` exited with 0.

**Cause:** A merge replaced a holder's whole record, which forgot the newer key. `revoke` then covered only the generations that it knew.

**Fix:** A merge keeps every key and revocation of both records, and `add-team` asks the store nodes first. For teams and workers, the
generation of a key or revocation is at least the time in milliseconds, so it also covers keys that nobody has reported. Released nodes
enforce that unchanged.

**Cost:** `add-team` waits up to 5 s for a node that does not answer. A released program issues no further key to such a holder.

**Test:** `revocation_covers_the_keys_of_every_copy_of_the_directory` in `syncsim-farm/tests/registry.rs`; the audit of operations.

**Tried:** Letting `add-team` publish. A key from a stray copy of the directory was then listed, and outlasted a rotation.

**A clock that was ahead** still gave a key a generation above the revocation. The time is now only the lower 42 bits, and each revocation raises the upper
ones. `--old-keys` certifies the newest key again at that generation. Test, seen to fail before:
`revocation_covers_an_unreported_key_from_a_clock_that_was_ahead`. Only a copy's own unreported revocations are still ordered by the clock, to the hour.
