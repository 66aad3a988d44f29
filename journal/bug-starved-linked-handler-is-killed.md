# On an overloaded machine, a linked engine's handler did not get its CPU time

**Found by** running the tests of timeouts on one core beside 15 busy loops. `timeout_ends_a_reused_process` got a killed attempt instead of a located hang in 4 of 4 runs.

**Cause.** The wall time of a handler excludes its waits for a core, which the fork server reads from `/proc/PID/schedstat`. Confinement lets a server read that only if its
engine has child processes. So the exclusion never applied to a linked engine.

**Fix.** At the level `full` a task cannot sleep, so any CPU time that it uses restarts its wall time. A stopped task still exceeds it. Saved builds keep their runner, and so the old behavior.

**Cost.** A hang on an overloaded machine takes longer to end.

**Test.** `handler_that_cannot_sleep_exceeds_its_wall_time_only_without_progress` in the runner's `watchdog.rs`. Only the case above ran without the fix, and it passed 3 of 3 runs with it.

**Other options and limits.** Letting every runner read `/proc` would show linked engines the command lines of the machine.

## The levels `reduced` and `off`

There a handler can block, so CPU time does not show that it has only waited for a core. With less than a twelfth of a core, a busy loop exceeded the wall time first, and the executor's samples
turned that into a killed attempt: `attempts_exhausted` without a source line. `busy_loop_is_located_and_shrunk` failed that way on one core beside 3, 7 and 15 busy loops.

| Option | Why it lost or won |
| --- | --- |
| Any CPU time restarts the wall time, as at `full` | A loop that sleeps for a second would run for days. |
| Stop the task at its timeout, and read its voluntary context switches | It is exact, but interrupts system calls, and needs a second wait loop in the fork server. Not built. |
| **Each millisecond of CPU time excuses 32 ms of wall time** | A busy loop with a thirty-second of a core gets its whole CPU time, and a blocked handler gains nothing. |

The test then passed beside 7 and 15 busy loops, once each. The cost is a loop that sleeps through libc and uses 3% of a core: it now ends after 320 s instead of 60 s (calculated).
