# A lost worker made a vacuous campaign pass

An independent check of the known issues killed the worker with the first execution of a vacuous seed. The campaign passed.

**Cause.** Only first executions report coverage. The scheduler took any saved result or earlier lease for one, so after a
kill, a hedge, a lost reply or a leader change, two second executions could decide a seed.

**Fix.** Workers put first executions in batches of their own, and the store keeps for each result whether it had coverage.
Until one has, the scheduler grants only one execution without it. A lost or hedged second execution may now count a seed
twice, which hides nothing. Coverage for each seed would be exact, but is many times the size of a result.

A property test showed what remains: a new leader does not know the second execution of a worker that stays silent for 2 s.
If that and another second execution both end before the first, the seed has no coverage.

**Tests.** `seed_gets_its_coverage_once_whichever_way_its_first_execution_is_lost`, and the scheduler's property test of
faults.
