# Each `shrink --timeout` left a temporary file

**Found by** an independent test of a user's workflow, in a committed directory.

**Cause.** The output file was opened before the search, and the watchdog exits without destructors.

**Fix.** The path is only checked before the search.

**Test.** `interrupted_shrink_leaves_no_temporary_file`, written after the fix. A first version with `--timeout 3s` also passed without the fix, on a loaded machine.
