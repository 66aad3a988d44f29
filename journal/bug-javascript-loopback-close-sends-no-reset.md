# A loopback socket with unread data closed without a reset

**Found by** a reading of the socket's code, and confirmed by a comparison with Node. The peer got `end` where Node gives `ECONNRESET`, in 500 of 500 connections. A stream between two nodes already sent the reset.

**Cause.** A stream from a process to itself bypasses the simulator's TCP, and its `close` always sent the end of the data.

**Fix.** It resets the peer if it has stopped reading and data is waiting.

**Cost.** None known.

**Test.** The probe `destroyed_with_unread_data`, which failed without the fix.
