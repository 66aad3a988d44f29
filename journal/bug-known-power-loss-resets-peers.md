# Power losses never test a client that needs a reset to notice a dead backend

An independent test of the documented limits found it.

**Trigger:** a client waits for notifications on an idle `node:net` socket without a keepalive (`transportTimeout: "30d"`). The
backend crashes 3 times with torn writes.

**Expected:** failures, since a real power loss is silent.

**Actual:** 60 of 60 seeds pass.

**Cause (read):** crates/syncsim-core/src/world/process/lifecycle.rs calls `close_connections` for every stop.

**Not fixed.** `tests/known-issues/bugs/known_power_loss_resets_peers` is expected to fail.
