# A discard kept the machine's coverage

An independent test of the store discarded the machine that had run a whole campaign. All reruns passed, but the campaign had
"checked nothing".

**Cause.** Coverage was one total, and reruns reported none.

**Fix.** From version 4 on the store also keeps each machine's part, and a discard sums the others again. A rerun reports
coverage unless a remaining result has. That costs one row for each machine and campaign, and a second row update for each
batch of first executions. Only adding the reruns was rejected, because wrong coverage could then still hide a vacuous
campaign. Coverage from before version 4 cannot be removed.

**Test.** `coverage_after_a_discard_is_that_of_the_other_machines_and_the_reruns`.

**Not fixed** for that coverage: [store_discard_keeps_old_coverage](../tests/known-issues/bugs/store_discard_keeps_old_coverage).

Dropping all such coverage at a discard was rejected. The reruns restore only their own seeds' part, so a discard that touches a few seeds could make a sound campaign
vacuous. The exact remedy, running every seed of the campaign again, was not attempted.
