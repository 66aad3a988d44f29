# Tests depended on real time or had been loosened

**Found by** a review of the history, by reading. We ran the tests of timeouts on one core beside 15 busy loops.

| Test | Finding | Change |
| --- | --- | --- |
| `cpu_time_is_counted_for_each_execution` | Each execution had to take under 5 times the CPU time of one sample. | It compares the sum with the kernel's count for the same executions, and has a lower bound for the time until a timeout. |
| `stopped_task_is_not_a_hang` | A signal had to arrive before a timeout. | The task stops itself. |
| `limited_shrinks_go_to_different_symptoms` | `model` and `view` both report `duplicated_value`, so the number of kinds depended on the order of verdicts. | It counts pairs of oracle and kind, as the manual does. |
| `timeout_ends_a_reused_process` | It failed under that load, for [a bug](bug-starved-linked-handler-is-killed.md). | The bug is fixed. |
| `busy_loop_is_located_and_shrunk` | It also runs at the levels `reduced` and `off`, which that fix does not cover. It failed under that load, with a sixteenth of a core. | [The bug is fixed](bug-starved-linked-handler-is-killed.md#the-levels-reduced-and-off) there too. |
| Three tests of a child's located timeout | They passed under that load, because its wall time excludes waits for a core. The shrunk hang took 232 s. | None |
| `stall_ends_a_reused_process` | Its timeout of 100 ms seemed too short for the samples. But the task stops before its first handler, where the limit is 60 s. | None |
| `unfinished_gate_is_incomplete_and_resumes_with_equal_results` | By reading, `--timeout 1ms` has expired once the local farm runs, and load only makes that later. | None |
| Five pinned seeds of the corruption test | The presets have changed since. But each seed still gets the corrupted edit that it had in the commit that pinned it. | None |
| Forks of a warm Node, masked failures, ignored revocations, and duplicate lines after an upgrade | The forks are gone, and the other tests have their strict assertions again. | None |

A hang is defined by real time, so the search that shrinks one still has a deadline of 25 s.
