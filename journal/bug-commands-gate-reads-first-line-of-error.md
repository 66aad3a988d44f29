# A returned Rust error lost its causes

**Found by** an independent test of the gate, beside [messages of several lines](bug-commands-gate-misses-printed-exception.md). Two errors that differed only in their `source` were one failure.

**Cause.** `?` converted an error into an `EngineError` with its `Display` text alone.

**Fix.** Each cause follows on a line of its own, so the first line, which groups failures, is unchanged.

**Cost.** Against a baseline of an earlier release, a known error with a cause has another message, and fails the gate once.

**Test.** `converted_error_has_its_cause_on_a_further_line` in the core. It was not run without the fix.
