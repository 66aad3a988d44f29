# The SDKs' monotonic clock continued across a power loss

**Found by** a review of [the same fix in the process host](bug-process-monotonic-clock-survives-reboot.md). A stdio engine that kept a monotonic reading across a restart passed.

**Cause.** The stdio host sent the simulator's global time.

**Fix.** `monotonic_micros` and `os.uptime` count from the device's latest boot. `process.pid`, which was derived from that clock, is now seeded, and `event.timeStamp` counts from the start of its process.

**Cost.** An engine that compares this clock between nodes fails after a power loss.

**Test.** `typescript_node_defects::uptime_restarts_after_a_power_loss`. The expected-failure test showed the bug before the fix.

**Linked Rust engines.** The same subtraction in `Context::get_monotonic_time` first failed 22 tests of four suites. Their scripted engines used that
call as the simulator's time, to compare it between nodes and across restarts. They now call `get_simulator_time`, which is also the upgrade step for such
code. `get_suspended_time` restarts too, because it is a part of that clock.

The subtraction is on the engine's side of the boundary. The calls on the pipes keep the simulator's time, so a saved build that runs as a previous version
behaves as before. A device boots at the first start of a process, and no longer at the first call.

`Instant` and a raw `clock_gettime` keep the simulator's time. All linked nodes share their statics, in which libraries keep an `Instant` from their
first use, and a clock that went back would break those.

The test is `devices::monotonic_clock_restarts_after_a_power_loss_but_not_after_a_process_crash`. The expected-failure test showed the bug before the fix.

**Not fixed** for `Instant`, for the reason above. An engine can still store a reading of that clock.
The clock cannot tell the two uses apart. A library compares a reading with one in a static, which Rust guarantees not to be later, and which a real power loss would have destroyed. The defective engine compares it
with one from its disk. Both make the same call after the same restart; the first needs a larger answer than before, and only a smaller one reveals the second. A fix needs statics for each node, as in the other hosts.
This is an argument: a subtraction of the boot time was written, but not run.
[sdk_linked_instant_survives_reboot](../tests/known-issues/bugs/sdk_linked_instant_survives_reboot) parses it from the `Debug` output, and is expected to fail.
