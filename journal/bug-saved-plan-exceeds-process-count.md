# A saved plan ran more tabs than the contract allows

**Found by** a reading of `check_plan_contract`.

**Cause.** It checked steps and services, but not the processes of a client. After `max_client_process_count` was lowered, `replay`, `TestRunner` and the gate still ran a saved plan with more, and could blame the engine.

**Fix.** Such a plan is `invalid_plan`, as one with an undeclared step is.

**Test.** `each_undeclared_step_is_a_mismatch` has the case. It names the new error, so it could not run without the fix.
