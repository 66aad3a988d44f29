# A driver's failed read failed the next handler

**Found by** an independent test of the hosts. A driver answered a read with `error` after `EIO`. The core postponed the read, but 4 of 16 seeds failed `engine_error`.

**Cause.** The host returned at the `error` line before it removed the lines from its buffer, so the next handler applied them again.

**Fix.** [Each line is applied once](bug-process-driver-reports-follow-later-writes.md), and the lines after an error are applied too. It has no cost.

**Test.** `process_host::read_that_fails_after_a_storage_error_is_repeated`, with the engine and the seeds that showed the bug.
