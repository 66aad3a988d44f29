# One missing report discarded every verdict

**Found by** an independent test of the commands. With junit.xml moved away, `run` executed all seeds again. A rare `nondeterminism` became `pass`, and exit status 3 became 0.

**Cause.** Any integrity error started a new farm, on the assumption that every verdict can be recomputed. Rare nondeterminism cannot, and neither can anything under a `--timeout`.

**Fix.** Reports, the scenario, the build and masked failures are written again from the saved files. If a file is lost that only executions can give, the seeds run again, but nothing is written until all verdicts equal the saved lines, or the summary's counts if the lines are lost. `is_recomputing` in campaign.json carries that through an interruption. A shared farm that has deleted the campaign is treated alike. New files are flushed before the old summary is deleted.

**Test.** `lost_report_is_written_again_without_executing_a_seed`, `seeds_that_run_again_for_a_lost_file_change_no_verdict` and `timeout_while_seeds_run_again_keeps_the_saved_results` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.

**Rejected.** Executing only the seeds of lost failure files is cheaper, but cannot restore a summary's coverage or the evidence of harness errors, so it would be a second mechanism. Refusing every damaged directory would break the documented repair.

**Left.** If the summary and the verdicts are both lost, nothing is left to compare with, and the campaign is a new one.

**The first fix was incomplete.** An independent test restored a shared farm to before a revision and deleted one exported file. The farm still
had the campaign, so the older verdicts were exported over the newer. Every export now compares the verdicts if the farm has only lost revisions.
