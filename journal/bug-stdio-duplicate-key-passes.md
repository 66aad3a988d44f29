# Repeated keys and lone surrogates did not reach the oracles

**Found by** a review of the fix for [different floats](bug-javascript-different-floats-converge.md). Custom states that differed in the first of two equal keys passed `convergence`, and a lone surrogate was a protocol violation.

**Cause.** A `serde_json::Value` keeps the last of equal keys, and its strings are UTF-8.

**Fix.** Before parsing, a repeated key gets a numbered suffix, and a lone surrogate becomes a marker. Both are removed for the child's checks and in differences.

**Cost.** A map of the keys of each object while a custom state is scanned.

**Test.** `read::tests::custom_states_keep_repeated_keys_and_lone_surrogates`. The expected-failure tests showed both bugs before the fix.

**Other options.** Failing every repeated key would blame states that are equal on all clients.
