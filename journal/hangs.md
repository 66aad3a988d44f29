# Hangs

## Problem

One hanging seed of yrs 0.27.0 held a campaign for 18 minutes; the limits allowed 35. It ended as `attempts_exhausted`,
with no source line and no shrunk plan. A Python child in `while True: time.sleep(0.01)` used just enough CPU time to
count as active, and was still pending after 15 minutes.

## Result or failed attempt

| Option | Result |
| --- | --- |
| A result with the reason `handler_timeout` | Every comparison of results, also across campaigns, would need an exception, or a slow machine would cause `nondeterminism`. |
| Both attempts in one job slot | One slow machine would decide alone. |
| A failed attempt, of which two decide | Chosen. The store already doubles limits, prefers another machine, and ignores attempts after a verdict. |

Wall time is the sum of the waits that the server asked for, so a pause adds one wait. A paused virtual machine may charge
its pause to the running process, so CPU time counts only up to 1 s between two checks.

## Location

One backtrace names whichever callee was running, so one loop would make many groups. The server takes 24 samples 1 ms
apart, and the innermost function that all share contains the loop. Groups have no line number, because the line varies
within the loop. A signal can end a blocked system call, after which the handler may return: so a sampled task is always
discarded, with any result that it writes.

A child process gives one sample. Python's `faulthandler` needs no code in the engine. A busy Node cannot run a signal
handler, and `--trace-sigint` prints no frame for endless microtasks, so its SDK watches a pipe from a thread. That costs
about 20 ms, which is why first attempts go without.

Wasm had a limit of 10 billion instructions, a deterministic `fail`. It had no location, each shrink candidate that hung
cost the whole limit, and it failed a slow but correct handler. A short limit for candidates cannot be a `fail`. So new
builds use epoch interruption and the common timeout, and builds of protocol version 1 keep fuel for their saved failures.

## Many hanging seeds

With 30 s for each execution, 1,000 hanging seeds take 2.8 hours on 6 jobs.

| Option | Result |
| --- | --- |
| Stop the campaign | Seeds would have no verdict. |
| Shorten the timeout everywhere after a hang | A slow handler elsewhere would be mislabeled. |
| Learn locations from first attempts | A correct handler of 12 s would become a hang. |
| Shorten it at locations where second attempts have spent 20 s | Chosen. It needs no message, because each worker learns for itself. |

The location may be a line that calls a library and that is slow in other seeds too. At first the deciding second attempt was
short as well: 100 ms, or the longest whole execution that had finished. A finite handler there that was slower than every finished
execution then became `handler_timeout`, but only on a worker that had met the hang. No observation of a running handler proves that
it never returns, so the second attempt now gets its whole timeout. The price is 20 s for each second attempt of a busy loop: by
calculation at least 56 minutes for 1,000 hanging seeds on 6 jobs. The first hang is reported as early as before. The measurements
below had the short second attempt.

## Measurements

Default timeouts, binaries with optimization level 1, and a load average of 110 to 160 on 32 cores. A job had a quarter to
a half of a core, so the wall times are upper bounds. Each is one run, before the second attempt's limit was reduced.

| Campaign (`quick`, every seed hangs) | Jobs | Wall time | CPU time | Shrunk to |
| --- | --- | --- | --- | --- |
| Rust busy loop with calls, 300 seeds | 4 | 153 s | 238 s | 1 step |
| TypeScript busy loop, 4 seeds | 2 | 115 s | not measured | 1 step |
| Python sleeping loop, 10 seeds | 2 | 289 s | 23 s | 1 step |

The last has a floor of 240 s: 60 s and 120 s for the attempts, and 60 s to verify the shrunk plan.

With the reduced limit, 40 `release` seeds of which 8 hang took 144 s on 6 jobs at a load average of 190, with 174 s of CPU
time, and were shrunk to 1 step. The floor of a busy loop is 40 s. In these runs the shrink tasks were preempted like those
of late failures, and finished only after the last execution; they now count as early shrink tasks.

## Overloaded machines

At a load average of 120 on 32 cores, the audit's busy loop got `attempts_exhausted` instead of `handler_timeout`. Our explanation, which three
reruns at that load did not reproduce: its pinned process had so little of a core that the wall time ended first, and the monitor then counts each attempt as killed.
A correct engine with a long handler would lose its verdict in the same way. So the watchdog subtracts the run-queue time of `/proc/PID/schedstat`.
Counting only intervals without any CPU time was rejected, because a loop that sleeps for a millisecond would then take a hundred times its limit.

## Crashes in the simulator

The marker that says "the engine is running" is now cleared after every handler, with one store. Setting it in every
`Context` call too would add two stores to the hottest calls. Instead the executor reads the backtrace: a crash is the
simulator's if its innermost frame is, and the engine called that frame. The `cargo test` helper has no symbolizer, so it
recognizes only a panic in the simulator's source there.
