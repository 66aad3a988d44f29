# The file of a merged problem covers a second bug

**Found by** a review of the journal and the history. On new seeds, 9 of 63 bugs led no problem of their own. Committing such a problem's file accepts a bug of the baseline that nobody has seen, and `compare` can call a new bug persisting.

**Cause.** A file covers all its `problem_members`, and clustering is an estimate. Shrinking can also move to another bug of the same kind.

**Fix of `compare`.** With `compaction_deletes_snapshot` added to `ack_before_sync`, seeds 15 and 27 of `quick` failed only on the new build, and `compare` exited with 0. It now asks the gate's evidence about up to 32 plans
of each group of a persisting problem, and lists a regression as a new problem. That costs one execution for a plan that the old build fails too, and several hundred for one that it passes after a change of the protocol.
Test: `added_bug_that_is_merged_with_an_old_problem_is_new`, whose commands exited with 0 before the fix.

**The gate is right.** It promises that a known failure is in the baseline, and that a committed file lists its oracle and kind. Both hold for the second bug: the file lists its symptom, and the accepted campaign showed its failure group.
No regression passes this way, and the second bug fails the gate once the file's own plan is fixed. Covering only a file's own symptom would not help, because two bugs can have one symptom, and nothing outside an engine
tells one root cause from two.
