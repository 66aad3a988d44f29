# `compare` exited with 0 for a new bug if TMPDIR was full

**Found by** an independent test of a user's workflow, with room for one extracted build.

**Cause.** Every error in starting the old build counted as a build that this machine cannot run, which refutes nothing.

**Fix.** A fault of the host ends the command with status 4. An executor's error for a full disk now gives 4 in the other commands too, instead of 3.

**Test.** `full_disk_of_an_executor_is_incomplete` covers the status, and was written after the fix. `compare` itself needs a mounted file system, so only the finder's script shows it: it exits with 4 now.
