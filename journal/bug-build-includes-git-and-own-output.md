# A build contained `.git` and its own output

**Found by** an independent test of a user's workflow, with `files = ["."]`. The build had the token in `.git/config`, the previous `--output`, and the temporary file of the current one. So each build had another digest.

**Cause.** The walk skipped only output directories and those of a farm.

**Fix.** It also skips `.git`, syncsim's temporary files, and files that start like a build. A path that `files` names itself is still added.

**Test.** `output_directories_are_not_among_the_files_of_a_project` has the new paths; we did not run it without the fix. The finder's script now gives one digest and no token.

**A nested output directory** still changed the build, as a further test found. With `files = ["."]` and `--output-directory nightly/quick`, the second command's build had the empty directory `nightly`, so it refused the first one's results.
`run` now creates the parent before it builds. Omitting a directory that has only outputs would have broken a parent that the user creates first. The same test found `target/syncsim-checkouts`, which has the time of the latest build, in a process build; it is skipped.
Test: `campaign_resumes_in_a_nested_output_directory_among_its_files`, written after the fix. The finder's script showed the bug without it.
