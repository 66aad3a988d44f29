# The history showed a rate that was many times too low

**Found.** An independent test. With `--max-shrink-count 5`, 60 of 400 seeds failed, and `history` gave their three problems the rates 1 in 200, 1 in 200 and 1 in 400.

**Cause.** Only a shrunk failure has a signature, and so a problem. The rate divided those by all seeds.

**Fix.** A rate whose seeds have unclassified failures is shown as a lower bound, and has `is_rate_lower_bound` in JSON. The rule for a fix already uses it safely, since a lower rate needs more passes.

**Other option.** Scaling the rate by the share of shrunk failures lost, because the last 256 shrink tasks go to each symptom in turn. A problem with one failure would get the weight of a frequent one.

**Test.** `rate_is_a_lower_bound_if_its_seeds_have_unclassified_failures`.
