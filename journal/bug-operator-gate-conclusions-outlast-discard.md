# The gate's conclusions outlasted a discard

An independent test of the operator's tools let a faulty machine run only a gate's tasks. After its discard, an export reused
the wrong conclusion and exited with 0.

**Cause.** Clients save conclusions under the campaign's revision, which a discard raised only where the machine had a
record. A machine that had run only queue tasks could not even be named.

**Fix.** Before a team's queue gets the first output of a machine, the leader saves that pair. A discard raises the revision
of each failing campaign of those teams, and of older campaigns with saved conclusions. That also invalidates
`gate_progress.jsonl` and saved summaries, in clients of every release. The leader drops its unfinished shrink states too. A
queue names no campaign and may have a baseline's build, so the team is the narrowest safe unit; the cost is that all its
gates run again.

**Test.** `a_discard_revises_the_failing_campaigns_of_a_team_whose_tasks_the_machine_ran`.

**A running gate** kept its checks of the known failures' files across a discard, and saved conclusions that rested on them under the new revision. A review of this fix suspected that, and an independent test showed a known failure as `new`; its script passes now. The gate now
checks the files again whenever it meets another revision, which costs one more check in any revised campaign. `only_a_check_of_the_files_that_follows_the_latest_revision_counts` tests that without threads, because no real campaign stays open at that moment without a race.
