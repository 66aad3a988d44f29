# On a farm, a plan of 300,000 edits is never judged

**Found by** an independent test of the farm. `trace` and `shrink` with `--farm` exited with 2, and the gate with 4, also when resumed. All three work locally, and on a farm with 100,000 edits.

**Cause.** `resolve_plan` of crates/syncsim-task/src/queue.rs gets the whole plan as one output, and a payload has at most 6 MiB after compression. By reading, each candidate of a shrink is one input with the same limit.

**Fix.** The client runs a task on its own machine if the input or the output does not fit, and says so. It recognizes the message that released workers give too.

**Other options and limits.** Pages would serve outputs, but each candidate of a shrink would need a new encoding as a difference from its seed's plan. So such a plan
needs a client that can run the build. Its candidates return to the farm once they are small enough.

**Test.** `task_queues::plan_that_does_not_fit_*`, end to end. The same command exited with 2 before the fix.
