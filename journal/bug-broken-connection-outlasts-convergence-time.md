# Linux's timeout of a broken connection exceeds the default convergence time

**Found by** a review of the manual. A correct program of the process host that relies on it fails.

**Cause.** A write on a silently broken connection fails after 938 s, which the default `max_convergence_time` does not allow for.

**Not fixed.** In [process_linux_timeout_exceeds_convergence_time](../tests/known-issues/bugs/process_linux_timeout_exceeds_convergence_time), the Python client without its `TCP_USER_TIMEOUT`
failed 3 of 12 seeds with half-open connections. It passes with a `max_convergence_time` of 30 minutes.

No fix exists that keeps the oracle. Such a client is stuck for 15 minutes on Linux too, and the simulation shows that faithfully. Nothing distinguishes it from a client that
lacks a request timeout by mistake, so a higher default would let that defect pass. The contract is where a program states that it accepts the wait.
