# Formatting a log line changed the order of later hash maps

**Found.** An independent test of replays. A logged value created a `HashSet` in its `Display`, and `trace` showed another execution for 8
of 8 failures.

**Cause.** Only a trace formats a log line, and each `RandomState` advances a thread-local key of the standard library.

**Fix.** On x86_64 Linux, the runner finds that key as the words of its thread-local variables that one `RandomState` changes, and restores
them after formatting.

**Cost.** One copy of the thread-local variables for each line of a trace.

**Test.** The action `read_hash_order` of `observations_are_equal_only_when_contained` in tests/runner.

**Other options and limits.** Restoring all thread-local variables would leave dangling pointers in those that the formatting code has
grown. Formatting in every execution would make logging costly. On macOS and aarch64 the order still changes, and any other effect
of formatting code, such as a panic, still happens only in a trace.

**Wasm.** Thread-local variables are statics there. The runner finds the key among them by its value, and restores it too. The action
`read_hash_order` of `hash_order_and_addresses_are_equal_for_run_replay_and_trace` covers that.

**Not fixed** for other effects: [replay_log_side_effect_changes_trace](../tests/known-issues/bugs/replay_log_side_effect_changes_trace).
