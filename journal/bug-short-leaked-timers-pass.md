# A short timer that leaked for each edit passed

**Found.** A review noted that such a leak is reported very slowly or never. With a period of 2 s and an `event_limit` of 10 million, a timer that leaks for each creation passed all of 32 seeds.

**Cause.** The search collects 256 timers and then waits 25 hours for a cleanup. That takes 23 million events at a period of 1 s, and the search ends without a failure at a quarter of the remaining event limit.

**Fix.** After 3 million events, the search omits the pauses between its rounds, and suspends the client for the rest of the 25 hours. The probe of fast polls does the same.

**A false alarm of the first fix.** It also suspended the client after a third of the search's budget. An independent test of the oracles showed that a correct poll for each edit, which ends after 2,000 firings,
then fails with an `event_limit` of 2 million. The threshold no longer depends on that limit.

**Cost.** A client whose timers end after more than about 10,000 firings, and not at a time, can now fail. docs/reference/oracles.md lists it among the designs that equal a leak. We judged a forgotten interval to be far more common.

**Limit.** A backend cannot be suspended, nor can a client whose contract excludes `suspension`. Their searches only omit the pauses, and still end at the budget, as do all with an `event_limit` below about 13 million. docs/reference/livelocks-and-leaks.md says so.

**Test.** The cases with a period of 2 s in `leaks::timer_for_each_edit_fails_unless_it_ends`. The case with 8 s covers the false alarm, and was not run without its fix. The leak passed while the suspension began later than the budget's end, which is the earlier behavior.
