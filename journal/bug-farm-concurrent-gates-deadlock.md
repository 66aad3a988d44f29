# 64 concurrent gates of one team deadlocked

Found by an independent test of the farm. Each gate held the task queue of its build while it waited for that of its baseline, and a team may have 64. The client retried the refusal in silence.

A queue that the farm has not created because of a refusal now falls back to the client's cores, with a warning, until the farm accepts it. `replay`, `trace` and `shrink` with `--farm` print the warning and wait.

Test: `gate_judges_on_this_machine_while_the_team_has_too_many_queues`.
