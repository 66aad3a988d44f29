# Another exception of the same function stayed known

Found by an independent test of the gate. Builds were compared by the kind without its line, so all `TypeError`s of a function were one failure, and a faulty fix kept its file failing.

`is_same_failure` now compares the words of a crash's message too, without quoted or formatted values ([at first, up to the first one](bug-gate-words-after-quote-ignored.md)), and without words that have a digit or a slash. For a process it takes the line of the
exception or panic from its output. The kind itself is unchanged, because a message with data in it would split one bug into many groups, and would outdate the committed files.

The cost: a message that has other letters on the other build, such as a minified name, is another failure. Two failures whose messages differ only in numbers or quoted values are still one.

Test: `another_exception_is_another_failure`.
