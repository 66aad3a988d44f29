# Another exception of the same function stayed known

Found by an independent test of the gate. Builds were compared by the kind without its line, so all `TypeError`s of a function were one failure, and a faulty fix kept its file failing.

`is_same_failure` now compares the words of a crash's message too, without quoted or formatted values ([at first, up to the first one](bug-gate-words-after-quote-ignored.md)), and without words that have a digit or a slash. For a process it takes the line of the
exception or panic from its output. The kind itself is unchanged, because a message with data in it would split one bug into many groups, and would outdate the committed files.

The cost: a message that has other letters on the other build, such as a minified name, is another failure.

Test: `another_exception_is_another_failure`.

## Numbers, quotes and brackets

That left `HTTP 404` equal to `HTTP 500`, and `[log] is full` to `[queue] is full`. No syntax tells a constant from a value, so the gate now measures it. `CrashRecorder` keeps every crash message of a judgement by
build and call site, which is the crash's line and two callers. A token is a value only if it varies at one call site. Each crash that the gate accepts needs a message of the baseline that is equal, or that differs only in
values of both builds. Until there is one, up to 32 variants of two plans run on both builds. Otherwise it is a regression, or `other_message` if the protocol has changed.

- Requiring variation on one build only accepts a new, varying code beside a known constant one.
- A plain word must take four forms, and at most two may differ. One `?` in Rust returns several different errors.
- At first a further code of a line that throws several passed for an ID. A message that recurs under three seeds of its plan has no random value, so it must be equal.

**Cost.** Nothing for an equal message, and up to about 180 executions otherwise. A number that a harmless change shifts, and that is equal in all variants, now fails the gate.

**Tests.** `crash_is_known_only_if_its_message_differs_in_tokens_that_vary`, `further_code_of_a_line_that_throws_several_is_a_regression`, `file_without_a_baseline_covers_only_its_own_message` and
`exception_is_known_under_another_bundled_name_and_id_but_not_with_another_code`.

A test of this fix found that the `Debug` form of a `Location`, `line: 12`, made a known crash a regression after an added comment. A number after `line` or `column` no longer counts. Test: `message_keeps_its_values_but_no_line_number_or_address`.
