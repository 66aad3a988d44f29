# On an overloaded machine, a linked engine's handler did not get its CPU time

**Found by** running the tests of timeouts on one core beside 15 busy loops. `timeout_ends_a_reused_process` got a killed attempt instead of a located hang in 4 of 4 runs.

**Cause.** The wall time of a handler excludes its waits for a core, which the fork server reads from `/proc/PID/schedstat`. Confinement lets a server read that only if its
engine has child processes. So the exclusion never applied to a linked engine.

**Fix.** At the level `full` a task cannot sleep, so any CPU time that it uses restarts its wall time. A stopped task still exceeds it. Saved builds keep their runner, and so the old behavior.

**Cost.** A hang on an overloaded machine takes longer to end.

**Test.** `handler_that_cannot_sleep_exceeds_its_wall_time_only_without_progress` in the runner's `watchdog.rs`. Only the case above ran without the fix, and it passed 3 of 3 runs with it.

**Other options and limits.** Letting every runner read `/proc` would show linked engines the command lines of the machine. At the level `reduced` a handler can block, so the
wall time still includes its waits for a core, and the executor's samples turn such a timeout into a killed attempt.
