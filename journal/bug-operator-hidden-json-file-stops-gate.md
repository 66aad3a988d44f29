# A macOS companion file stopped `replay` and the gate

**Found by** an independent test of the operator's tools. `._2.json` from an archive gave exit status 2.

**Cause.** The extension was tested before the leading dot.

**Fix.** Names that begin with `._` or `.#` are skipped. Other hidden JSON files are still read, so that no failure file is dropped in silence.

**Test.** `companion_files_of_macos_and_emacs_are_no_failure_files` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.
