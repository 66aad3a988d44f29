# `isolation` misses leaks in opaque messages

**Found.** A review of the journal and the history. A leak in an opaque type of message passed if it only repeated values that other
messages carry, and the check was not listed as untested.

**Cause.** The check counted as untested only if a client showed a value that it had received in no searchable message.

**Fix.** It also counts as untested if 64 bytes of a message, or of one of its decodings, look random, as compressed and encrypted bytes do.

**Cost.** One more pass over each searched message that is not ASCII. An engine that sends 64 bytes of binary hashes is listed too.

**Test.** `isolation::encrypted_message_that_only_repeats_values_is_counted` in tests/verdicts. It was not run without the fix.

**Encodings that do not look random.** A snapshot of all notebooks in reversed bytes still passed without being listed. Any encoding of a snapshot grows with
its content, so the check is also listed if a client's longest message grows twice in a row, with no further value in it, while only edits that the client may not read
are made. The first attempt watched only messages without any value, and missed a leak that is appended to a response. Adding decodings, such as reversal, would
only have moved the hole. The test is `isolation::leak_in_an_unknown_encoding_that_does_not_look_random_is_counted`, which failed on the first attempt.

**What no search can do.** A leak of constant size in an unknown encoding equals a heartbeat or a notification without content. `summary.json` counts all
messages without a value in `isolation_messages_without_values`.

**Not fixed** for that case. [oracles_isolation_misses_opaque_leak](../tests/known-issues/bugs/oracles_isolation_misses_opaque_leak) leaks 256 reversed bytes, and is expected to fail.
