# JVM clients

## Problem

A Kotlin client with coroutines, OkHttp and SQLite took about 60 CPU seconds for a `wide` seed with 20 clients, and 52 MiB a client. Three quarters of that time were starts.
The target was 0.4 of that time, with no flag for the user and no setting that changes the program's behavior.

An earlier study reached 0.35, but with `-Djavax.net.ssl.trustStore=NONE`. That changes which certificates and exceptions a program sees, so we did not take it. Without it, the study had 0.45 to 0.52 on JDK 17.

## The archive is made in the simulator

| Option | Why |
| --- | --- |
| Train and dump on the machine that builds | The program would write to `/data` and reach the network. An archive also records each JAR's path and time, which differ in a guest. |
| Archive every class of the JARs | It lacks the lambda forms, and spreads the written pages. Not measured. |
| Train with the composed stack | Each change of the server would repeat it. Against an idle backend that resets each connection, only 43 classes of the client's JARs were missed in a trace with 5,042 archived loads. |
| **Two short executions of the project alone** | Chosen. They take about 5 s together. Both are deterministic, so the build's digest is, which a test compares. |

The dump leaves the simulator as Base64 in the log, because nothing else exports a file. `lib/*` had to be expanded, because an archive is valid for one order of the class path.
Flags are filtered by the VM's own list: `-XX:+IgnoreUnrecognizedVMOptions` would also have hidden the user's mistakes.

## Options

Each line is CPU seconds an execution on `wide` with 2 clients. Lines of one block ran at the same time. The machine's load was 25 to 35 on 32 cores, and the noise about 10%.

| Seeds | Options | Seconds |
| --- | --- | --- |
| 0 to 3 | Before | 11.0 |
| | Archive, serial collector, first compiler, fewer timers | 5.9 |
| 0 to 2 | Before | 10.7 |
| | As above | 6.3 |
| | And `-Xbatch` | 6.7 |
| | And thresholds times 4 | 5.4 |
| | And thresholds times 15 instead | 4.5 |
| | Times 4, and `C1MaxInlineSize=8` | 4.4 |
| 0, on one core | Before | 11.2 |
| | Times 15 and size 8, without `-Xbatch` | 5.6 |
| | With it | 4.5 |
| | With it, times 4 | 3.9 |
| | With it, times 40 | 5.4 |
| | With it, times 8, no inlining | 5.1 |
| 0 to 3, on one core | Before | 13.3 |
| | `-Xbatch` and size 8, times 2, 4, 7 and 15 | 6.7, 6.5, 6.5, 6.7 |
| | Times 7, with a young generation of 16 MiB | 6.5 |
| | Times 15, on JDK 25 | 6.4 |
| | Times 15, with `StackShadowPages=10` | 6.2 |

`-Xbatch` helps because threads switch only at system calls: a background compilation starts after the hot loop has ended, so the JVM paid for both. We took it with times 5 and size 8.
`StackShadowPages` lost although it gains, because native code near a stack overflow would crash. `-XX:+AOTClassLinking` on JDK 25 gave 6.7 against 6.8, perhaps because this client has `--add-opens`.

The final builds, in three rounds with all three at once, at a load of 70 to 120:

| `wide` | Before | After | Ratio | After, without a trust store |
| --- | --- | --- | --- | --- |
| 2 clients, seeds 0 to 3 | 11.9, 13.3, 12.8 | 4.4, 4.4, 4.6 | 0.37, 0.33, 0.36 | 5.0, 4.8, 3.6 |
| 20 clients, seed 0 | 48.6, 49.0, 46.4 | 20.1, 18.2, 17.6 | 0.41, 0.37, 0.38 | 15.4, 17.1, 14.5 |

So the target is met narrowly, and the last block above, at 0.49 without the yield of the next section, missed it. We did not find out how much of that difference is the yield and how much the sharing of one core.
Before `-Xbatch`, a profile had about 47% in Java code and 18% in the compiler, with no single hot spot. A further large gain needs a fork of a JVM that has initialized its libraries.

Seed 0 of `release` with 50 JVMs and 150 Go clients took 74 s and 2,576 MiB.

## Spin loops in the interpreter

2 of the template's first 56 `quick` seeds were `handler_timeout`. The one that we examined looped in the interpreter while another thread was ready, presumably in the lock-free code of coroutines.
The host recognizes a spin by a repeated state (spinning-threads.md), but the interpreter counts each iteration. Normally compiled code replaces such a loop; it cannot while the operand stack has a value,
as in Kotlin's inline functions. `-Xbatch` makes it likelier, because a thread may wait for the compiler anywhere. `java-spin` hangs the same way without any of our options.

| Option | Why |
| --- | --- |
| `-Xint` | It has no counters, but took 184 s against 70 on `release` in the study. |
| Drop `-Xbatch` | It would only make the hang rarer. |
| `-XX:+PrintTieredEvents` with the output hidden | It reads the clock at the right points, but hides the VM's warnings too. |
| **Trap the prologue of `InterpreterRuntime::frequency_counter_overflow`** | Chosen. The interpreter calls it after a fixed number of iterations, so the switch is deterministic. It needs the symbols of `libjvm.so`, which Debian's JDK 17 and conda-forge's JDK 25 have. |

With the trap, the template passes seeds 8000 to 8499 of `quick`, each executed twice, in 125 CPU minutes. They include both seeds that hung, although the trap changes every schedule.

## Four kinds of client in one campaign

Kotlin (`weight = 3`, `max_count = 50`), Swift, React Native and browser clients ran against one Go server, on four workers with `--jobs 1 --memory 4096` and the default limit of an execution.
The workers were processes of one loaded machine, without a cgroup. The Kotlin, Swift and browser clients poll every 30 s; the React Native client is its template's, changed to that server's JSON.
Every seed passed, with two equal executions. Seed 0 of 200 clients had 50 JVMs, 50 Swift, 48 React Native and 52 browser clients.

| Scenario | Seeds | CPU seconds an execution | Peak MiB |
| --- | --- | --- | --- |
| `release` with 200 clients | 0, 1 | 98, 79 | 2,418, 1,885 |
| `release` | 0 to 3 | 16, 54, 32, 22 | 225, 747, 349, 255 |
