# A regression file passed after its fault point was renamed

Found by an independent test of a user's workflow. The step enabled a name that the engine no longer asks for, so `replay` printed PASS for a defective engine.

The cause and the fix are those of [the new edit kind](bug-gate-new-edit-kind-bug-is-known.md). Such a plan is now `invalid_plan` in `replay`, `trace`, `shrink` and `TestRunner`, `changed` in the
gate and `unresolved` in `compare`. The cost is that a file with a fault which the contract has since dropped must be edited or deleted.

Tests: `undeclared_fault_point_is_an_invalid_plan_and_covers_nothing` and `saved_failure_passes_only_after_the_fix`.
