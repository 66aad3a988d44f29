# Linux's timeout of a broken connection exceeds the default convergence time

**Found by** a review of the manual. A correct program of the process host that relies on it fails.

**Cause.** A write on a silently broken connection fails after 938 s, which the default `max_convergence_time` does not allow for.

**Not fixed.** In [process_linux_timeout_exceeds_convergence_time](../tests/known-issues/bugs/process_linux_timeout_exceeds_convergence_time), the Python client without its `TCP_USER_TIMEOUT`
failed 3 of 12 seeds with half-open connections. It passes with a `max_convergence_time` of 30 minutes.
