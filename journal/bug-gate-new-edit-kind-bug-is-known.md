# A bug in a new edit kind was known

Found by an independent test of the gate. The baseline got an `update_row` that its contract lacks, ignored it, and so "failed alike". Nothing compared a given plan with the contract
of the build that executes it.

`check_plan_contract` now does that for edit kinds, faults, fault points and services. The gate treats a mismatch as a baseline that cannot run the plan, which is `new`. The cost is
status 1 on the first night after a wider contract, if a known bug fails a seed that has a new step.

We first wanted the check in the simulator. Saved builds have their own simulator, and they are the baselines. So it is where a foreign plan enters: the gate, `compare`, `replay`,
`trace`, `shrink` and `TestRunner`. A latency and a sync latency need no declaration, and a clock shift needs either of its two fault kinds.

Tests: `plan_contract.rs` of the runner, which also requires that every generated plan matches its own contract, and `plan_that_the_baseline_cannot_execute_is_undecided`.
