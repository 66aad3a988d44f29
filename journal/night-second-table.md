# The red night at full size, with triage on the workers

**Question.** With triage on the workers, does the reference engine's red `release` night on 1,000 workers take at most 1.5 times its limit plus 20 s, and 2 times plus 20 s with the
gate? What limits it: the leader, the client, the start or the tail? Do the loss of 30% of the workers and the leader, or 50 teams, change a conclusion or the time? One machine cannot
show that, because 32 cores never saturate the leader or the client.
