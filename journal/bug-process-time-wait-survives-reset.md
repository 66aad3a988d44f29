# A reset connection kept its port in `TIME_WAIT`

**Found by** an independent test of the hosts' fixes. A `bind` that Linux and release 0.2.0 allow gave `EADDRINUSE`.

**Cause.** `begin_time_wait` recorded one entry for the address at `close`, and a later reset did not remove it.

**Fix.** An entry belongs to its connection while the peer is open on the same node. The peer removes it by sending data, or by closing with unread
data or a zero `SO_LINGER`. Another connection of the same port keeps its own entry.

**Cost.** None measured.

**Test.** The probe `probe_bind_after_reset`, which runs on Linux and in the host. It differs without the fix.

**Limits.** A peer on another node removes no entry, because the network reports nothing about a closed stream. Linux has the same result if that peer's
segment is lost. `PR_SET_PDEATHSIG` at the end of a thread, `/proc/PID` of a zombie, and a `read` into a mapping beyond its file's end still differ from Linux.
