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

Only that counter showed them, so a backend that leaked 256 reversed bytes passed with nothing listed. The outputs now list the counter as untested
whenever it is not 0, which it is for most engines. The leak itself is still not reported. The test is `each_feature_without_an_effect_is_listed_with_its_reason` in
syncsim-report. The expected-failure test with that backend showed the bug before the change.

Two narrower rules were considered and not written. Messages of equal length that differ in many bytes miss records that differ only in their digits, and any
difference matches every sequence number. Comparing the deliveries of a control run with other values is exact, but takes two more executions of each seed, and cannot tell a leak from a checksum.
