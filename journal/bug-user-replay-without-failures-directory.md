# `replay` rejected a copy without `failures/`

**Found by** an independent test of a user's workflow. Artifact stores drop empty directories. `replay` of a passing campaign's copy then exited with 2.

**Cause.** An output directory was recognized by its `failures/`, so campaign.json and summary.json were read as failure files.

**Fix.** A directory with both files is an output directory, also for `--known-failures`.

**Test.** `copy_without_empty_directories_is_an_output_directory` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.
