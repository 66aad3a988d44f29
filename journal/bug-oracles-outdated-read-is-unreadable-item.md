# A read that a deletion interrupted failed `unreadable_item`

**Found.** An independent test of the oracles. A TypeScript client lists and reads its items in separate IndexedDB transactions, and its sync loop
commits a deletion between them. 12 of 20 seeds failed without any fault.

**Cause.** An invalid result ended the execution before the harness asked whether its attempt was outdated.

**Fix.** An invalid result of a disturbed attempt is repeated like any other. It is reported once an undisturbed attempt returns it, or two disturbed ones in a row do.

**Cost.** An invalid read of a client whose reads wait may be reported two attempts later.

**Test.** The designs `SplitRead` and `UnreadableNote` in crates/syncsim-reference/tests/waiting_operations.rs.
