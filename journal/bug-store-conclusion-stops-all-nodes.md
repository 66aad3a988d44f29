# One request stopped every store node

An independent test of the store sent `save_conclusions` with a seed outside a complete campaign. Each node that applied the
entry exited with "the stored data is corrupt", and again after every restart.

**Cause.** The command read the seed's block without checking the range, and a missing block of a decided campaign counts as
corruption.

**Fix.** The state machine ignores such a seed, so a log that has the entry opens. That needs no new version, because no
earlier node gets past the entry. The leader also removes the seed before it proposes, which protects followers of 0.2.0.
Conclusions are now refused on a full disk, and a specification of version 0 is invalid. Reading the other commands found no
further fatal input. The cost is one linearizable read for each request.

**Tests.** `conclusions.rs` of the store's tests; the fixture `version_3`, whose log ends with the entry; and
`state/tests.rs`, which applies random sequences of all commands and reads everything after each.
