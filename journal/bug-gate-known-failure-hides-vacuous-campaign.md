# With one known failure, a campaign that checked no edit exited with 0

Found by an independent test of the gate. The outcome `KnownFailures` skipped the check that `Pass` has.

It has it now. The campaign's own counters alone would have been a false alarm where a known bug ends every seed early, so the edits that the passing remainders check count too. A summary of an earlier
release lacks those, so `compare` exits with 3 for one whose seeds checked nothing themselves.

Test: `known_failure_does_not_hide_that_nothing_was_checked`.
