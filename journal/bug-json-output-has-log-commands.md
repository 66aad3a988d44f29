# `--json` printed an engine's CI log commands

**Found by** a reading of the terminal's code. A message with `##[error]` reached a CI log unescaped, although the text output escapes it.

**Fix.** The second of two `#` is written as `\u0023`, which is the same JSON value. A first fix left out the lines of `trace --json` and the file that `shrink --json` prints; they now use the same function.

**Test.** `json_keeps_its_value_but_has_no_log_command`, `line_keeps_its_message_but_has_no_log_command` and `json_of_shrink_and_trace_has_no_log_command`, written with the fixes.
