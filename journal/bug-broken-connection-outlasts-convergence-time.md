# Linux's timeout of a broken connection exceeds the default convergence time

**Found by** a review of the manual. A correct program of the process host that relies on it fails.

**Cause.** A write on a silently broken connection fails after 938 s, which the default `max_convergence_time` does not allow for.

**Not fixed.** It has no test yet.
