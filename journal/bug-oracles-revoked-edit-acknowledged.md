# An unauthorized edit could be acknowledged and lost

**Found.** An independent test of the oracles. A backend discarded the write of a revoked client but confirmed it, the client acknowledged
`backend`, and 11 of 12 seeds passed.

**Cause.** An edit after a revocation is classified as rejected whatever its acknowledgements, and the `acknowledgement` oracle skipped
rejected edits.

**Fix.** Such an acknowledgement fails `impossible_acknowledgement`, unless the edit needs no storage. Those that pass are counted as not
judged, with the reason `revocation`.

**Cost.** None measured.

**Test.** `access::edit_after_a_revocation_must_be_absent_and_unconfirmed` in tests/verdicts.

**Other options and limits.** Failing every such acknowledgement would blame an engine that acknowledges an edit without effect, or one that
its outbox has canceled. A custom model does not say which edits those are, so there they are only counted.
