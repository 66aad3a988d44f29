# Each `shrink --timeout` left a temporary file

**Found by** an independent test of a user's workflow, in a committed directory.

**Cause.** The output file was opened before the search, and the watchdog exits without destructors.

**Fix.** The path is only checked before the search.

**Test.** `shrink_leaves_no_temporary_file_at_its_timeout`, written after the fix.
