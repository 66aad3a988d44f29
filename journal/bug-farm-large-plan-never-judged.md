# On a farm, a plan of 300,000 edits is never judged

**Found by** an independent test of the farm. `trace` and `shrink` with `--farm` exited with 2, and the gate with 4, also when resumed. All three work locally, and on a farm with 100,000 edits.

**Cause.** `resolve_plan` of crates/syncsim-task/src/queue.rs gets the whole plan as one output, and a payload has at most 6 MiB after compression. By reading, each candidate of a shrink is one input with the same limit.

**Not fixed.** `tests/known-issues/bugs/farm_large_plan_never_judged` is expected to fail. It covers `trace`.
