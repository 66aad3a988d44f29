# A build contained `.git` and its own output

**Found by** an independent test of a user's workflow, with `files = ["."]`. The build had the token in `.git/config`, the previous `--output`, and the temporary file of the current one. So each build had another digest.

**Cause.** The walk skipped only output directories and those of a farm.

**Fix.** It also skips `.git`, syncsim's temporary files, and files that start like a build. A path that `files` names itself is still added.

**Test.** `output_directories_are_not_among_the_files_of_a_project` has the new paths; we did not run it without the fix. The finder's script now gives one digest and no token.
