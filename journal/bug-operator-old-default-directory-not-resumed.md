# An upgrade lost track of a default output directory

**Found by** an independent test of the operator's tools. A campaign of the second release started again from seed 0, in another directory.

**Cause.** The directory's name depends on the CPU timeout, whose default had changed. The old one was kept only for an explicit `--output-directory`.

**Fix.** If the current default directory does not exist, the one for the old timeout is looked up too.

**Test.** `default_directory_with_the_cpu_timeout_of_an_earlier_release_is_reused` in crates/syncsim-cli/tests/end_to_end/saved_results.rs.
