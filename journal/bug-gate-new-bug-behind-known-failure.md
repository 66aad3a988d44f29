# The gate exits with 0 for a new bug behind a known failure

A review of the journal and the git history found it.

`bug=move_cycle` alone fails seed 632929106181 of `quick`. Together with the known `retry_after_close`, the gate reports only
known failures, even with a baseline.

**Cause:** the new bug needs the known bug's trigger. The seed's own plan ends in the known failure first, and a remainder without that
trigger passes.

**Tried.** A shrink for each further trigger gave every seed a passing remainder, but did not change the exit status. See
[The gate fails closed](gate-fails-closed.md).

**Tried again.** The cycle needs two concurrent moves, which the disconnection provided. So we gave the steps of the passing remainder one time in random bursts of 16 or 32, which makes edits concurrent without a fault.
200 such plans of that seed found nothing, and we removed the code. `move_cycle` alone failed 1 of 300 `quick` seeds.

**No gate can be sure to find it.** With and without `move_cycle`, the seed ends in the known assertion before the first of those moves. Its execution thus cannot tell the two builds apart, and a gate sees only
executions. Every other plan is a new sample, which finds the bug at its ordinary rate. For any finite set of further plans, some bug fails only the part of this plan that never runs.
Only fixing the known bug, or more seeds, tests that part. The summary now counts the seeds with a passing remainder as not tested for such a bug.

**Not fixed.** `tests/known-issues/bugs/gate_new_bug_behind_known_failure` is expected to fail.
