# One seed can hold the gate for minutes

**Found by** a review of the journal and the history. The last six seeds of a PostgreSQL campaign took 360 s on 128 cores.

**Cause.** A judgement is a serial chain of up to 20 remainders and their shrinks.

**Not a bug.** It is a cost: no promise bounds the gate's duration, its conclusions are the same, and `--timeout` ends it with status 4 and resumes.
docs/guides/problems.md states it, and docs/performance.md has the figures. See [The gate of known failures](gate.md) and [The campaign on 1,000 machines](fleet-campaign.md).
By reading, every judgement ends: each loop has a budget of events or a count of plans.
