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

**A second discard** counted seeds twice, as an independent test of the farm found: `checked_edit_count` went from 876 to 1,752. A result from before version 4 looked like one whose
coverage is in its machine's part, so each discard took every seed that lost a result for one without coverage. The first discard did the same to seeds that ran after the upgrade.
A slot now has a bit for each result whose coverage is in its machine's part, and a seed that keeps such a result does not report again. The bits are in the unused half of an
existing field, so earlier stores open; that costs 4 bytes for each seed. Test: `discards_in_a_campaign_from_version_3_count_each_seed_once`. It was not run without the fix; the former known-issue test failed before and passes now.

**Not fixed: a sound campaign from before version 4 can exit with 3 after a discard,** which an independent test of the store showed with one wrong result for a seed that checks no edit. The old coverage is one
total, so the store has only three choices. Keeping it is the first bug. Running the other passing seeds again takes confirmed verdicts that do not rest on the machine. Subtracting the `edit_count` of the discarded results
is a lower bound only if the faulty machine's counters agree with each other, so a vacuous campaign could pass. The false alarm is the least harmful, and a new submission ends it.
[store_discard_in_old_campaign_checks_nothing](../tests/known-issues/bugs/store_discard_in_old_campaign_checks_nothing) is expected to fail.

**A lead:** an independent test reported too low a `checked_edit_count` after a discard beside a worker of 0.2.0. The likely cause is that such a worker puts first and second executions into one batch, so both look as if they had coverage.
Two runs with two such workers, of 30 and 80 seeds, did not show it. No fix was tried.
