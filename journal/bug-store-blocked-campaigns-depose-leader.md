# Thousands of blocked campaigns deposed the leader

**Found by** an independent test of the store. With 100 idle workers and 4,851 campaigns that none could run, three nodes had 8 elections in 40 s.

**Cause.** After each event, the scheduler tried up to 64 waiting workers under its lock, and ranked all campaigns for each.

**Fix.** It tries fewer in proportion beyond 128 campaigns. The others follow at the next event, in turn.

**Cost.** With thousands of campaigns, a task that only one idle worker can take may wait for more ticks.

**Test.** `thousands_of_blocked_campaigns_are_ranked_for_few_waiting_workers_at_a_time` in the scheduler.
