# A short timer that leaked for each edit passed

**Found.** A review noted that such a leak is reported very slowly or never. With a period of 2 s and an `event_limit` of 10 million, a timer that leaks for each creation passed all of 32 seeds.

**Cause.** The search collects 256 timers and then waits 25 hours for a cleanup. That takes 23 million events at a period of 1 s, and the search ends without a failure at a quarter of the remaining event limit.

**Fix.** After 3 million events, or a third of its budget, the search omits the pauses between its rounds, and suspends the client for the rest of the 25 hours. The probe of fast polls does the same.

**Cost.** A client whose short timers end after a number of firings, and not at a time, can now fail if they last longer than the search runs awake. At a period of 1 s that is about 4 hours.

**Limit.** A backend cannot be suspended, nor can a client whose contract excludes `suspension`. Their searches only omit the pauses, and still end at the budget. docs/livelocks-and-leaks.md says so.

**Test.** The cases with a period of 2 s in `leaks::timer_for_each_edit_fails_unless_it_ends`. The leak passed while the suspension began later than the budget's end, which is the earlier behavior.
