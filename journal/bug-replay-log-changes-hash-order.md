# Formatting a log line changed a trace

**Found.** An independent test of replays. A logged value created a `HashSet` in its `Display`, and `trace` showed another execution for 8
of 8 failures. Any other side effect of formatting did the same.

**Cause.** Only a trace formatted a log line, and each `RandomState` advances a thread-local key of the standard library.

**First fix.** The runner found that key among its thread-local variables, or among the statics of wasm, and restored it after formatting, together with the
counters of entropy. That left macOS, aarch64, the engine's own statics and caches, and panics.

**Fix.** Every execution formats each line once, on the engine's heap. Without a trace the text is discarded. With one, only the text is on the observer's heap.
The code that restored the keys is gone.

**Other options.** Restoring all thread-local variables would leave dangling pointers. A fork for each line is not possible in wasm or under the system call filter.

**Cost.** A log line is no longer free.

**Test.** `oracles::log_line_is_formatted_once_with_and_without_a_trace` in the simulator tests, and the action `read_hash_order` in tests/runner, natively and in
wasm. The expected-failure test showed the bug before the fix.
