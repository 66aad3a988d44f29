# A reset connection keeps its port in `TIME_WAIT`

**Found by** an independent test of the hosts' fixes. A `bind` that Linux and release 0.2.0 allow gives `EADDRINUSE`. `PR_SET_PDEATHSIG` at the end of a thread, `/proc/PID` of a zombie, and a `read` into a mapping beyond its file's end differ from Linux too.

**Cause.** `begin_time_wait` records the entry at `close`, and a later reset does not remove it.

**Not fixed.** `tests/known-issues/bugs/process_time_wait_survives_reset` is expected to fail.
