# An interrupted analysis was saved as the final one

**Found.** An independent test sent SIGTERM during the analysis of a complete campaign of 10 seeds. It wrote 3 problems without suspects instead of 2 with 5 and 4 suspects,
and other `problem_members`. Nothing marked them, and the same `run` printed them again. `--timeout` did the same. Problems must be a function of the builds and the seeds.

**Cause.** The analysis's tasks end 2 s after a signal or the timeout, and the clustering takes a failed task for missing evidence. `complete` describes only the verdicts, the shrinks and the gate.

**Fix.** If the queue's deadline has passed when its last task ends, the summary has `analysis_interrupted`, and the command warns. `run` repeats such an analysis from the saved failures.
Any repeated analysis also removes `problem_members` from the files that are no longer examples: the third problem's file would otherwise keep its members.

**Other options.** `complete: false` or exit status 4 would call complete verdicts unfinished, and the former would keep the local farm. An analysis without a deadline would break `--timeout`.

**Limits.** A deadline that passes just after the last task causes one needless repetition. Without a shared farm, the repetition runs the gate again. It keeps the line coverage's sample and the
harness errors' traces, which state their own size or the timeout. A directory that an earlier release has interrupted has no mark; delete its `report.html` to repeat the analysis.

**Test.** `signals::same_command_repeats_an_analysis_that_a_signal_or_the_timeout_interrupted`. Without the fix, the repeated command keeps the provisional problems.
