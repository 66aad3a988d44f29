# An outage during `replay --farm` exits with 3

**Found by** an independent test of the farm. The store stopped after `replay`, `trace` and `shrink` had queued a task. Each exited with 3, which for `replay` means nondeterminism, instead of 4.

**Cause.** `decode_output` of crates/syncsim-cli/src/task/farm_queue.rs turns every `QueueError` into `ExecutorError::Host`.

**Not fixed.** `tests/known-issues/bugs/farm_outage_during_replay_exits_3` is expected to fail. It revokes the client's key, which takes the same path without 5 minutes of retries.
