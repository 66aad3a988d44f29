# A first campaign could reserve the whole disk

An independent test of the store reserved 1,590 of 1,608 MiB with one campaign, and another team was refused.

**Cause.** A team had to leave as much free as its earlier reservations, without the new one.

**Fix.** From version 4 on the new one counts, so a campaign needs twice its reservation: 3.3 GB for ten million seeds.

**Test.** `a_team_reserves_at_most_half_of_the_free_space`.
