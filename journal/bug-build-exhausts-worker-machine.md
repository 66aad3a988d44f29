# A build can exhaust a worker's machine

**Found by** a review of the manual. Guarantee 6 says that no engine takes a worker down.

**Cause.** Confinement does not bound a machine's memory or processes; see the limits in docs/confinement.md.

**Not fixed.** It has no test yet.
