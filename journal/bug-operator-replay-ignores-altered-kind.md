# `replay` accepts a failure file with an edited kind

**Found by** an independent test of the operator's tools. With another `shrunk_failure.kind`, `replay` printed "Reproduced" and exited with 1. An edited trace hash gives 3.

**Cause.** Read only in part: crates/syncsim-cli/src/replay/verification.rs compares a fingerprint that lacks the kind.

**Not fixed.** `tests/known-issues/bugs/operator_replay_ignores_altered_kind` is expected to fail.
