# The gate exited with 1 for an unchanged build with its own files

**Found by** a review of the journal and the history. With `bug=stale_connection_state`, 200 `quick` seeds and the problem files of the same campaign, the gate reported a masked failure as new.

**Cause.** No committed file covered that masked failure.

**Fix.** One judgement lists every masked symptom, and the same build and seeds exit with 0 once the files of `masked_failures/` are committed too. Without them the status is still 1, on purpose: see
[The gate fails closed](gate-fails-closed.md), which also has the rate of false alarms on other seeds.

**Test.** `same_build_and_seeds_pass_once_the_masked_files_are_committed`.

**Not fixed** after a harmless change of the protocol. In the test `gate_harmless_change_fails_known_bug` of that time, seeds of the known bug are
undecided. The last section of [The gate fails closed](gate-fails-closed.md) shows that a rule which accepts them accepts a new bug too, as ours did. Exit status 1 for a symptom that no file covers is the documented rule, and no bug.

We looked again for sound evidence. On an identical build the baseline has every failure, and the gate already concludes that. Each remaining status 1 is a symptom without a file, which executions cannot tell from a second old bug;
accepting it would make every old bug known without a file. After a change, a whole plan that fails on both builds says nothing about a shrunk plan that fails only on the current one, which may be a new bug. Accepting either is a presumption.
