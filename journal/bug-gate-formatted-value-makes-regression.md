# A random ID in a known message makes a regression

**Found by** an independent test of the gate's fixes. After one more call of `Math.random()`, the known `no lock for session 'njmnnbbc'` had another ID, and the gate exited with 1.

**Cause.** `list_error_words` takes a single-quoted or unquoted value without a digit or a slash for a word, which `reading 'author'` needs.

**Fix.** A word is a value if it [varies between executions](bug-gate-other-exception-in-function-is-known.md), which a random ID does and a property's name does not. That also keeps the committed file failing.

**Tests.** `crash_is_known_only_if_its_message_differs_in_tokens_that_vary` and `exception_is_known_under_another_bundled_name_and_id_but_not_with_another_code`.
