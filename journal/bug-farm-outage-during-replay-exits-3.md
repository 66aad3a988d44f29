# An outage during `replay --farm` exits with 3

**Found by** an independent test of the farm. The store stopped after `replay`, `trace` and `shrink` had queued a task. Each exited with 3, which for `replay` means nondeterminism, instead of 4.

**Cause.** `decode_output` of crates/syncsim-cli/src/task/farm_queue.rs turns every `QueueError` into `ExecutorError::Host`.

**Fix.** The queue keeps the farm's error, and each operation of the three commands returns it in place of its own result. A new variant of `ExecutorError` would have changed the protocol of runners.

**Test.** `error_of_the_farm_during_a_task_has_its_own_exit_status` revokes the client's key, which takes the same path without 5 minutes of retries. We saw the failure on the program before the fix.
