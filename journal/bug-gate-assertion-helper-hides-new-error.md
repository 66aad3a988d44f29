# A new assertion is known if all assertions share one function

**Found by** an independent test of the gate's fixes. Every `check(condition, message)` has the same kind. A new one failed earlier in a seed than the known one, and the gate exited with 0 for 9 of 9 such seeds.

**Cause.** The shrinker compares only the oracle and the kind, so it moves to the known assertion. `judge_whole_plan` then accepts `OtherFailure`, so the seed's own failure needs no evidence.

**Fix.** The seed's own crash needs [the evidence of its message](bug-gate-other-exception-in-function-is-known.md), and is shrunk among the plans that crash at its call site. An assertion with a known message has none to compare.
So if the baseline fails the whole plan in another way, or at another event with an unchanged protocol, a binary search finds the shortest prefix that fails on the current build. If the baseline passes it, it is judged like any such plan.

**Rejected.** Keeping the message in the campaign's shrinker changes its saved state, and stops a shrink at each random ID.

**Cost.** About 10 further executions for such a seed.

**Test.** `new_assertion_is_a_regression_although_the_seed_shrinks_to_a_known_one`.
