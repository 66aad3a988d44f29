# A discarded host ran the gate of a retained campaign

**Found by** an independent test of the store. After its reboot, the host judged a regression `known`.

**Cause.** A discard applies to campaign IDs up to the newest one, and a task queue's ID is above all of them.

**Fix.** A queue names no campaign, so it has the discards of its team's newest campaign. The machine gets none of its tasks, and its outputs are dropped.

**Cost.** A repaired machine runs a team's gate and replays only once that team has submitted another campaign. From then on it also runs those of earlier campaigns.

**Test.** `a_discarded_machine_gets_tasks_of_a_team_only_after_its_next_campaign`, which was not run before the fix.
