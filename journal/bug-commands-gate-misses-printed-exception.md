# The gate compared only one line of a crash's message

**Found by** an independent test of the gate. A build that crashed with "the local database is corrupt" was accepted beside a known "upload failed with HTTP 404" if that text was
on a later line, in a cause, in an `asyncio.TaskGroup`, or after a logged exception. That held for child processes, TypeScript and reported errors.

**Cause.** A violation's `message` has the first line of an error, and its `details` the rest. The gate read that line, or one line of a process's output.

**Fix.** The tokens of a message include each line of the error that is no frame or source excerpt. For a process, those start at its last panic or at the first traceback of its last chain.
The words that group failures are unchanged, so committed files keep their identity.

**Cost.** What a process prints between its exception and its exit is part of the message, so a changed log line there makes a known crash a regression. No time was measured.

**Test.** `failure::error_lines::tests` in the runner. They were not run without the fix; the finder's scripts were.

**Other options and limits.** Comparing all output would make every added log line a regression. A host keeps only the end of the output, so the start of a longer error is not compared.

The first version included Go's `[signal … pc=…]` line, which every rebuild changes, and the note that the gate appends to a saved failure. An independent test found the former.
That test found two more faults of it. An ID on a later line kept the whole message from recurring, so a new error code on the first counted as a value: the rule now applies to each line
(`further_code_is_a_regression_although_the_next_line_has_a_value`). And a log line with the real time after a traceback failed the gate of the same build: dates and times of day are now left out,
and a file of the current build needs only the same words.
It also found that a line such as "at least one row is missing" counted as a frame; a frame now needs parentheses or a location.
