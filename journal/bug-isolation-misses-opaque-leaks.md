# `isolation` misses leaks in opaque messages

**Found.** A review of the journal and the history. A leak in an opaque type of message passed if it only repeated values that other
messages carry, and the check was not listed as untested.

**Cause.** The check counted as untested only if a client showed a value that it had received in no searchable message.

**Fix.** It also counts as untested if 64 bytes of a message, or of one of its decodings, look random, as compressed and encrypted bytes do.

**Cost.** One more pass over each searched message that is not ASCII. An engine that sends 64 bytes of binary hashes is listed too.

**Test.** `isolation::encrypted_message_that_only_repeats_values_is_counted` in tests/verdicts. It was not run without the fix.

**Not fixed.** The leak itself passes, because no search can read an encoding that it does not know. A shorter message, or an encoding that
does not look random, such as reversed strings, is not listed either: it equals a message without values.

[oracles_isolation_misses_opaque_leak](../tests/known-issues/bugs/oracles_isolation_misses_opaque_leak) is expected to fail.
