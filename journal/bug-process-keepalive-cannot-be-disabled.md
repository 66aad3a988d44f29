# `SO_KEEPALIVE` stayed in effect after it was disabled

**Found.** An independent test of the process host. A client that disables the keepalive of its library, and has no heartbeat, passed 30 of
30 seeds.

**Cause.** The host set the stream's keepalive, and no call could clear it.

**Fix.** `set_stream_keepalive` with `Duration::MAX` disables it, and cancels a timeout that an earlier break has scheduled for it. The
timeout of a write remains.

**Cost.** None.

**Test.** `process_faults::connection_ends_as_on_linux`, with the keepalive disabled before the break, after it, and before a write.
