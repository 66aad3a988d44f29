# A committed failure file can pass on a rebuild

**Found by** a review of the documented limits. A 2-step `ack_before_sync` file of an earlier release's TypeScript template passed on a new build of the same defective source, and was called fixed.

**Cause.** The plan has an edit and a power loss at one instant. On the new build the edit's request leaves before the power loss, so the backend has the edit. A shrunk plan has no margin, and any change of timing can do that.

**Fix of "fixed".** The gate already searched the plan's variants, and kept this file failing. `compare` now does so too if the protocol has changed, at up to 400 executions for a problem that is fixed.
Test: `saved_plan_that_a_change_of_timing_makes_pass_has_a_failing_variant`, written after the fix.

**Fix of `replay`, `shrink` and `TestRunner`.** If another build passes the shrunk plan, they execute up to 64 of the gate's variants that keep all steps, and take the first with the saved symptom. The seed's whole plan had been tried before, and passed too.

We had feared that a variant would meet another bug of the same symptom. That was a wrong guess for variants that keep all steps. These are 114 files of 15 reference bugs, with up to 400 variants:

| Replayed on | The plan fails | A variant fails | Passes |
| --- | --- | --- | --- |
| The same bug, with each of two changes of the protocol | 220 | 6 | 2 |
| The correct engine | 0 | 0 | 114 |
| Two other bugs | 7 | 0 | 107 |

The failing variants had the indexes 0, 0, 8, 19, 20 and 24, and that of the template's file 24. Hence the limit of 64.

**Cost.** A file whose bug is fixed takes up to 67 executions instead of 2, or 200,000 events.

**Tests.** `committed_file_fails_until_the_fix_although_its_plan_passes` and `saved_failure_still_fails_after_a_change_of_the_protocol`, written after the fix. The second one's file passes `replay` on the earlier program,
and the template's file now fails.

**Tried again.** One of the two files has a proxy's errors that span two edits, and an initial heartbeat keeps the second edit from being sent. We added variants that begin a fault just before the last edit.
That variant does meet the bug, but as `duplicated_value` instead of the saved `unknown_value`, so the file still passed, and we removed the code. Accepting a variant with any failure would fail a fixed file for each other bug that is near its plan.
On 122 other files of the reference engine, all 244 replays after a change of the protocol failed without that code, 8 of them through a variant.

**Several plans for each file, rejected.** A problem's file could also keep the three shortest other plans of its problem with the same symptom. We computed the result from the replays of single files,
with the reference engine and campaigns of 100 `quick` seeds:

| Files | Replays | Wrong with one plan | Wrong with four |
| --- | --- | --- | --- |
| Every failure of 15 bugs, after each of two changes of the protocol | 1,042 | 10 pass | 2 pass |
| Only the problems' examples among those, which are what a team commits | 40 | 1 passes | 1 passes |
| The examples of the 28 pairs of 8 bugs that pass once one bug is fixed | 72 | None fails | 3 fail |

The two that stay are the only failures of their problem, and one change moves both. One of them is the known issue's seed. A rare bug, which needs this most, has no other plan at all.
Clustering merges some bugs, so the other plans make the file of a fixed bug fail, and would mislead a bisection. That error was more frequent than the one which it removes.

**Not fixed** if no such variant fails, as for those 2 files. A fixed bug and one whose trigger has moved beyond all tried plans give the same results, so no finite search closes this. Campaigns find the bug again.
[replay_committed_file_passes_on_rebuild](../tests/known-issues/bugs/replay_committed_file_passes_on_rebuild) replays one of the two.
