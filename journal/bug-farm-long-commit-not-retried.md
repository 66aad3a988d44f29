# A leader change during a long commit of a build ended the command

**Found by** an independent test of the store, with a commit of over 15 s. `run` exited with 4 although another leader was elected within a second.

**Cause.** The retry timeout included the time in which the leader had worked on the request.

**Fix.** For a build's commit, it starts at the first failure.

**Test.** `commit_that_fails_after_the_retry_timeout_is_retried`, which was not run before the fix.
