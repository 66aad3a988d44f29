# The SDKs' monotonic clock continued across a power loss

**Found by** a review of [the same fix in the process host](bug-process-monotonic-clock-survives-reboot.md). A stdio engine that kept a monotonic reading across a restart passed.

**Cause.** The stdio host sent the simulator's global time.

**Fix.** `monotonic_micros` and `os.uptime` count from the device's latest boot. `process.pid`, which was derived from that clock, is now seeded, and `event.timeStamp` counts from the start of its process.

**Cost.** An engine that compares this clock between nodes fails after a power loss.

**Test.** `typescript_node_defects::uptime_restarts_after_a_power_loss`. The expected-failure test showed the bug before the fix.

**Not fixed for linked Rust engines.** The same subtraction in `Context::get_monotonic_time` was tried, and failed 22 tests of four suites. Their engines take that call for the simulator's time, to compare
it between nodes and across restarts, and the released manual calls it exact. It would need a second call for that purpose, and would break such engines. `Instant` is global too, but cannot be stored.

[sdk_linked_monotonic_clock_survives_reboot](../tests/known-issues/bugs/sdk_linked_monotonic_clock_survives_reboot) shows it.
