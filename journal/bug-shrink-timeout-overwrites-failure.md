# `shrink FILE` replaced a saved failure with a hang

Found by an independent test of the shrinker. On a slower machine the plan exceeded the handler timeout, and `shrink` took every attempt without a result for a hang. It also kept a shorter saved plan of
another kind.

A timeout of a plan that has had a result on that build is now a harness error, and the file is unchanged. The saved plan is kept only if it fails alike. There is no cost.

Test: `hang_is_a_located_harness_error_whose_shrunk_plan_replays`.
