# A scenario with many tiers stalled the leader

An independent test of the workers saw 8 leader changes in 60 s with a scenario of 1,000 tiers.

**Cause.** The scheduler predicted the plan sizes of up to 65,536 seeds under its lock, and each prediction draws for every tier.

**Fix.** The number of predictions falls in proportion beyond 8 tiers or 32 KiB of scenario. Such a campaign starts fewer of its
longest seeds early, which may delay its end.

**Test.** `a_scenario_with_many_tiers_takes_no_more_draws`.
