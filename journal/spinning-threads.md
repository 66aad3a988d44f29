# Loops without a system call in the process host

## Problem

Threads switch only at system calls, and computing takes no virtual time. These correct programs therefore ended in `handler_timeout`:

| Program | Its loop |
| --- | --- |
| Erlang, in 1 of 50 `quick` seeds | `erts_thr_progress_prepare_wait` reads a word until another thread changes it. |
| Our Go example, in 4 of 20 `quick` seeds | Its collector waits in `runtime.sweepone`. We noticed this only when we timed the old build. |
| HAProxy with two threads | A spin lock. |
| .NET, at each start | It doubles a loop's count until the loop takes 1 µs. The clock always said 100 ns. We inferred this from the stack, and the fix confirmed it. |
| .NET, after 51 virtual seconds | It runs `pause` for 10 µs, and multiplies the count by the ratio of the remaining to the elapsed time. At 100 ns a round, the count overflows. |

A fix must switch threads at the same instruction on every machine.

## Decisions

**A cycle is recognized at any real time, and left at a fixed state.** After 50 to 100 ms without a system call, the monitor interrupts
the thread, and the host single-steps it until its registers repeat. It then protects all writable memory, steps through a second cycle,
and compares the written pages. If nothing has changed, every lap is the same, so the moment of the interruption does not matter.
The thread is advanced to the state with the least hash, and waits until another has run. A computation notices nothing, not even in `pushf`.

A thread that spins for 10 virtual seconds runs freely again. Otherwise an endless loop in one worker would be a silent stall
instead of a hang with a source line.

**`pause` traps, takes 100 ns and yields.** That ends counting spin locks and .NET's measurement. Most sites are bounded waits before a
futex, so a site gets its instruction back after 64 traps at which no other thread could run and no clock reads enclosed it.

**The 16th to 30th consecutive clock reads of a thread double in duration,** from 100 ns to 1.6 ms. That is 3.3 ms for each such sequence.

## Rejected on paper

| Option | Why |
| --- | --- |
| Preempting after a number of retired branches, as rr does | Cloud machines and containers lack the counters. |
| Preempting after real time | The loop's counters would differ between executions. |
| Growing the duration of clock reads without a bound | A program that reads the clock for each of 100,000 items would see minutes pass, and time out. |
| Slower clock reads alone for the measurement of `pause` | At 2 µs a read it concludes that `pause` takes 0.1 ns, and lengthens each later wait 370 times. |
| Keeping every `pause` trapped | A trap costs microseconds, and .NET's thread pool pauses thousands of times before it sleeps. |
| One processor for guests | Runtimes would start no concurrent workers. |

## Result

Erlang and ASP.NET pass 50 of 50 `quick` seeds, HAProxy 30 of 30, and Go 200 of 200, each with two equal executions.

The cost was measured together with the other changes for these runtimes, at a load average near 100. Four seeds of the Node example took 5.1, 5.4 and 5.2 CPU
seconds each before, and 5.5, 4.8 and 5.1 after. Replays of five Go seeds took 3.0 s in all before, and 3.1 s after. No change was timed by itself.

## What remains

A loop that changes memory in each lap and has no `pause` is still a `handler_timeout`, and so is a calibration that needs more than 1.6 ms.
