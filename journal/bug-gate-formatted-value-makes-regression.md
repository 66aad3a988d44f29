# A random ID in a known message makes a regression

**Found by** an independent test of the gate's fixes. After one more call of `Math.random()`, the known `no lock for session 'njmnnbbc'` had another ID, and the gate exited with 1.

**Cause.** `list_error_words` takes a single-quoted or unquoted value without a digit or a slash for a word, which `reading 'author'` needs.

**Not fixed.** It has no test yet.
