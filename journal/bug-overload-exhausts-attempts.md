# Overload once gave `attempts_exhausted`

**Found by** a review of the journal and the history. It was seen once, at a load of 120.

**Cause.** Presumably time in the run queue counted against the handler.

**Fix.** That time is subtracted, which a unit test of the runner's `watchdog.rs` checks. To verify it on the programs, `run --handler-timeout 1s` shared one core with 20 busy loops,
so that a handler's CPU limit takes over three times its wall limit. A spinning engine got `handler_timeout` for its CPU time, and a correct one with a handler of about 0.7 s passed.
Each ran once. See [Hangs](hangs.md).
