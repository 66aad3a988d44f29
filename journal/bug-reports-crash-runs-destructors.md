# A destructor failed the engine in a simulated crash

**Found.** An independent test of the Rust SDK and its reports. A guard whose `Drop` called `runtime::spawn` failed 20 of 20 seeds with "no
node is running here".

**Cause.** A crash dropped the tasks outside their `NodeScope`, and a panic there counted against the engine. A real crash runs no
destructor.

**Fix.** The async node drops its tasks, its client and its locals inside the scope, without a context. `spawn`, `send`, notifications and
answers to edits do nothing there. Any other panic is caught for each task.

**Cost.** A task that is spawned in a crash leaks.

**Test.** `destructors_have_no_effect_in_a_crash` in the runtime tests of the SDK.

**Other options and limits.** Forgetting the node would be exact, but each crash would leak its memory against the execution's limit. So a
second panic while one task unwinds still aborts, as does any in wasm, and a panic in the destructor of a sans-I/O node is still reported.
