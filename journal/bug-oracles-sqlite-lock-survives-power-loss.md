# A SQLite lock survived a power loss

**Found.** An independent test of the oracles. examples/sqlite-rows failed 2 of 5,898 `quick` seeds with "database is locked".

**Cause.** A power loss stops all processes of a device, but each was dropped only in its turn. A tab that was waiting to start did so while
the connection of a stopped tab still existed.

**Fix.** All stopped processes of a device are dropped before any of its processes runs.

**Cost.** None measured.

**Test.** `tabs::power_loss_drops_every_process_before_another_starts` in the simulator tests of the core.

**Other options and limits.** The waiting tab still starts without the downtime. No verdict depends on that.
