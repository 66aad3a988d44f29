# The gate exits with 0 for a new bug behind a known failure

A review of the journal and the git history found it.

`bug=move_cycle` alone fails seed 632929106181 of `quick`. Together with the known `retry_after_close`, the gate reports only
known failures, even with a baseline.

**Cause:** the new bug needs the known bug's trigger. The seed's own plan ends in the known failure first, and a remainder without that
trigger passes.

**Tried.** A shrink for each further trigger gave every seed a passing remainder, but did not change the exit status. See
[The gate fails closed](gate-fails-closed.md).

**Not fixed.** `tests/known-issues/bugs/gate_new_bug_behind_known_failure` is expected to fail.
