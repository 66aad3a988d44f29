# The gate exited with 0 for a crash with a new message

**Found by** an independent test of a user's workflow. A stdio engine's known error "upload failed with HTTP 404" became "the local database is corrupt", and stayed known.

**Cause.** Only a kind with a source location, or a recognized exception or panic in a process's output, had a message. A reported `error`, `sys.exit(text)`, `log.Fatal` and `abort` had none. TypeScript dropped the `cause` and the `errors` of an exception.

**Fix.** Every `engine_error` but a hang has its message. For a process without a recognized exception, that is its last line before it exited or aborted, not counting a runtime's dump. The first version took Python's dump for that line.
Output before another signal is unrelated, and does not count. The TypeScript host appends up to four causes.

**Cost.** If a process exits without a message, a change of its last log line fails the gate. A known TypeScript exception with a cause must be committed again.

**Tests.** `another_exception_is_another_failure`, `output_before_a_segmentation_fault_is_no_message` and `exception_with_another_cause_is_a_regression`, written after the fix. The finder's script showed the bug without it.
