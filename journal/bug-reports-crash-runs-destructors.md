# A destructor failed the engine in a simulated crash

**Found.** An independent test of the Rust SDK and its reports. A guard whose `Drop` called `runtime::spawn` failed 20 of 20 seeds with "no
node is running here".

**Cause.** A crash dropped the tasks outside their `NodeScope`, and a panic there counted against the engine. A real crash runs no
destructor.

**Fix.** The async node drops its tasks, its client and its locals inside the scope, without a context. `spawn`, `send`, notifications and
answers to edits do nothing there. Any other panic is caught for each task.

**Cost.** A task that is spawned in a crash leaks.

**Test.** `destructors_have_no_effect_in_a_crash` in the runtime tests of the SDK.

**Other options and limits.** Forgetting the node would be exact, but each crash would leak its memory against the execution's limit.

**Other nodes, and panics that cannot unwind.** A sans-I/O node is now dropped in the same way. A second panic in one drop would abort, as
would any in wasm. The hook then ends the task with `DestructorPanicked`, and the session runs it again with a bit that makes every crash
leak that part: the node, its tasks or its locals. So only such an engine pays, with up to three partial executions and the leaked memory.
`destructors_that_panic_in_a_crash_are_no_errors` in tests/runner covers one and two destructors, natively and in wasm; it was not run
without the fix. A part of a composite build cannot be run again alone, so a second panic still fails it.
