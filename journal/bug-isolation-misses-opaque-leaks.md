# `isolation` misses leaks in opaque messages

**Found by** a review of the journal and the history. A leak in an opaque type of message passes if it only repeats values that other messages carry, and the check is not listed as untested.

**Cause.** Decoding is two levels deep, and the values are found in the other messages.

**Not fixed.** In [oracles_isolation_misses_opaque_leak](../tests/known-issues/bugs/oracles_isolation_misses_opaque_leak), the backend follows each reply with the reversed bytes of all notebooks.
See [Late revocations, encoded leaks and caches of revoked notebooks](late-revocations-and-encoded-leaks.md).
