# `--json` printed an engine's CI log commands

**Found by** a reading of the terminal's code. A message with `##[error]` reached a CI log unescaped, although the text output escapes it.

**Fix.** The second of two `#` is written as `\u0023`, which is the same JSON value. The streamed lines of `trace --json` and the file that `shrink --json` prints are unchanged.

**Test.** `json_keeps_its_value_but_has_no_log_command`, written with the fix.
