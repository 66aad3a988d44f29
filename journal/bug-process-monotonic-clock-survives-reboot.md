# The monotonic clock survived a power loss, and was the same on all devices

**Found.** An independent test of the process host. A client that stores a monotonic deadline on its disk passed 30 of 30 seeds with 20
crashes each.

**Cause.** The host added one constant to the simulator's global time.

**Fix.** The core records each device's latest boot. After a power loss or a replaced disk, the clocks of the process host restart at 60 s,
with a new `boot_id`. Before the first one, each device has another uptime.

**Cost.** None.

**Test.** `process_faults::monotonic_clock_differs_between_devices_and_restarts_only_with_a_boot`.

**Other options and limits.** The number of `DeviceSession` also changes with a process crash, which restarts no clock. [A later fix](bug-sdk-monotonic-clock-survives-reboot.md)
covers stdio and TypeScript engines.
