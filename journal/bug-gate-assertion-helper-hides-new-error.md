# A new assertion is known if all assertions share one function

**Found by** an independent test of the gate's fixes. Every `check(condition, message)` has the same kind. A new one failed earlier in a seed than the known one, and the gate exited with 0 for 9 of 9 such seeds.

**Cause.** The shrinker compares only the oracle and the kind, so it moves to the known assertion. `judge_whole_plan` then accepts `OtherFailure`, so the seed's own failure needs no evidence.

**Not fixed.** It has no test yet.
