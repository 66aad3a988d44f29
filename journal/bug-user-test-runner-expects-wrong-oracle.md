# `assert_saved_failures_fail` rejected a masked failure's file

Found by an independent test of a user's workflow. It executed the shrunk plan, but expected the oracle of the seed's whole plan.

It now expects the oracle of the plan that it executes, and quotes the arguments of the replay command. There is no cost. Test: `saved_failure_passes_only_after_the_fix`.
