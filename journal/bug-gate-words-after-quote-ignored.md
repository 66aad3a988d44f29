# The gate ignored a message after its first quote, bracket or brace

Found by an independent test of the gate: `row "3" is locked` was known because of `row "3" has no author`.

**Cause.** `list_error_words` kept only the text before the first delimiter.

**Fix.** It removes each delimited span, with nesting and escaped quotes, and keeps the words after it.

**Cost.** Undelimited data without a digit after such a span now makes another failure. Messages that differ only inside spans, as in a leading `[tag]`, are still one.

**Test.** `words_after_a_formatted_value_count_and_the_value_does_not`.
