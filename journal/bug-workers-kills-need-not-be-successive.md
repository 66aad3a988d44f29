# Three kills exhausted a seed although they were not successive

An independent test of the workers killed a seed, let it pass, and killed it twice more. It got `attempts_exhausted`.

**Cause.** The verdict counted all failed attempts together, timeouts included.

**Fix.** From version 4 on, a seed is exhausted by three attempts that reach a limit, or by three successive faults. A result
or a reached limit ends a succession, and a result also resets the count of lost workers. A stored verdict keeps the rule
that gave it. A seed may take more attempts before its verdict.

**Tests.** `worker_faults_exhaust_a_seed_only_in_succession`, and the fixture `version_3`.
