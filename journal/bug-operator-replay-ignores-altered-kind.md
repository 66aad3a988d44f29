# `replay` accepts a failure file with an edited kind

**Found by** an independent test of the operator's tools. With another `shrunk_failure.kind`, `replay` printed "Reproduced" and exited with 1. An edited trace hash gives 3.

**Cause.** Read only in part: crates/syncsim-cli/src/replay/verification.rs compares a fingerprint that lacks the kind.

**Fix.** On the saved build the kinds are compared too. A function counts only if both kinds have one, and not for a returned error, because releases differ in those.

**Test.** Two cases of `altered_failure_is_a_harness_error`. We saw the failure on the program before the fix.

A test of this fix found that it called a stdio crash of the first release edited, whose kind has no exception or location. A saved kind may now lack those. Test: `saved_kind_may_lack_the_parts_that_a_later_release_adds`; the tester's script passes too.
