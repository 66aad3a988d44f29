# A discard kept the machine's coverage

An independent test of the store discarded the machine that had run a whole campaign. All reruns passed, but the campaign had
"checked nothing".

**Cause.** Coverage was one total, and reruns reported none.

**Fix.** From version 4 on the store also keeps each machine's part, and a discard sums the others again. A rerun reports
coverage unless a remaining result has. That costs one row for each machine and campaign, and a second row update for each
batch of first executions. Only adding the reruns was rejected, because wrong coverage could then still hide a vacuous
campaign.

**Test.** `coverage_after_a_discard_is_that_of_the_other_machines_and_the_reruns`.

**Coverage from before version 4** names no machine, and stayed. A discard that removes a result of such a campaign now removes all of it. That alone was rejected at first, because it could
make a sound campaign vacuous: a surplus result leaves no seed to run again. So each seed that lost a result, and would still pass, runs again and reports its coverage.
Running every seed again would be exact, but would take verdicts that do not rest on the machine.

**Cost.** The counters of such a campaign are then too low. It exits with 3 if none of the remaining and repeated seeds has a checked edit.

**Test.** `a_discard_replaces_the_coverage_from_version_3_with_that_of_reruns`. It was not run without the fix; the former known-issue test failed before and passes now.

**Not fixed for a second discard,** as an independent test of the farm found. In [store_second_discard_overcounts_coverage](../tests/known-issues/bugs/store_second_discard_overcounts_coverage),
`checked_edit_count` is 876 before and after the first discard, and 1,752 after the second. The likely cause is that seeds whose coverage the first reruns have reported run and report again. No fix was tried.
