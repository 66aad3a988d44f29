# A lost worker made a vacuous campaign pass

An independent check of the known issues killed the worker with the first execution of a vacuous seed. The campaign passed.

**Cause.** Only first executions report coverage. The scheduler took any saved result or earlier lease for one, so after a
kill, a hedge, a lost reply or a leader change, two second executions could decide a seed.

**Fix.** Workers put first executions in batches of their own, and the store keeps for each result whether it had coverage.
Until one has, the scheduler grants only one execution without it. A lost or hedged second execution may now count a seed
twice, which hides nothing. Coverage for each seed would be exact, but is many times the size of a result.

A property test showed a second way: a new leader does not know the second execution of a worker that stays silent for 2 s. If that and another
second execution both ended before the first, the seed had no coverage. So a leader that has inherited a campaign grants no execution without coverage before
one with coverage is saved. That serializes the two executions of a seed, which delays the end of a resumed campaign by up to one execution. Letting both
report coverage would have doubled the counts of every later seed. Long seeds have since become an exception (longest-first.md).

**Tests.** `seed_gets_its_coverage_once_whichever_way_its_first_execution_is_lost`,
`seed_gets_its_coverage_beside_a_second_execution_that_the_new_leader_does_not_know`, and the scheduler's property test of faults, which no longer excuses
leader changes. The last two were seen to fail before the second fix.
