# A seed that took down the leader never got a verdict

An independent check of the known issues killed the worker and the leader whenever a seed was leased. After 14 losses the seed
was still pending.

**Cause.** Only the leader's memory had the lease and the count of lost workers.

**Fix.** Such a seed soon is the lowest pending one of a campaign that has outlasted a leader. For those campaigns, the leader saves
each lease of that seed, with its count of losses, before the worker hears of it. The next leader waits one lease timeout for the
holder, and counts the loss as its own. The first loss is not saved, so the verdict takes seven.

Saving every lease was rejected: it would add a commit to each exchange. This costs a resumed campaign about one log entry for each
lease at its front. A farm of one node and a local run save them too, since
[an orderly stop is told from a crash](bug-run-interruptions-exhaust-seed.md).

**Tests.** `worker_that_is_lost_with_the_leader_counts_and_one_that_survives_does_not` and `only_node_counts_the_workers_that_crash_with_it`. The latter was not run
before the fix, but an expected-failure test on a real farm of one node now passes.
