# Five gaps in the guards of an output directory

**Found by** an independent test of the commands. `replay` passed failure files with edited options, `--output` replaced results, a user's `machines.jsonl` was overwritten, and a lost masked failure went unnoticed.

**Cause.** Three guards each had their own incomplete list of names. Edited options gave another digest, which counted as another build, where nothing is verified. `shrink` skipped the guard for its own input and for new files.

**Fix.** One list has the reserved names. `machines.jsonl` and `revisions.jsonl` have digests, and every failure file that the summary names is checked. A file's options must equal those of its saved build. `shrink` checks its `--output`.

**Test.** `every_file_of_a_campaign_is_protected` and `failure_file_with_edited_options_does_not_replay` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.

**Left.** Of the files in `hangs/`, only each group's example is checked.
