# Attributing an engine's CPU time

Profiles made by hand showed that much of a campaign's cost is the engine's to remove: idle timers were 57% of Hocuspocus, and one
function of TinyBase's adapter 32% of a seed. They needed `perf`, a patched simulator and a script for each host, so no user could repeat them.
`syncsim profile` must work on every host, under confinement, and change no trace hash.

## Where the time is measured

| Option | Result |
| --- | --- |
| Time each handler in the observer | A handler of a linked engine takes about a microsecond, so a system call and a message for each would be most of the profile. The clocks of the process host's many forks would all have to be read each time. Not built. |
| `perf_event_open` | It has functions on every host, but containers and several distributions forbid it, and JavaScript needs perf maps. Not built. |
| Sample the execution that streams the trace | The trace has every payload, so encoding it would be charged to the handlers that send most. Not built. |
| **The fork server samples an execution without a trace** | It already polls the published frame and the CPU time of the process tree for the handler timeout, and requests backtraces for a hang. It now does so each millisecond. A second, traced execution maps each event index to a process and a cause. |

The core is unchanged. The price is two executions, and a third for Node's profiler, which cannot run in a fork and whose own cost would
distort the nodes and causes. Equal trace hashes of all of them are checked for each seed.

Four first attempts were wrong:

- The sampler read the wall clock, which the filter of a linked engine's server refuses. It now weights by CPU time, and reads the clock only for the
  process host, whose guests' CPU time is reported too seldom.
- It scaled the samples of a seed to its CPU time. Twenty `quick` seeds of the reference engine have 50 samples in 119 ms, and each execution's end has
  none, so scaling favored their beginnings. The remainder is now the row `(not sampled)`.
- Samples would have passed through the session's counting of messages, which assumes that a repeated task repeats them. They bypass it, and the
  sampled execution gets the probes that the traced one has recorded, so it is one task.
- The sampled execution was the first of the second fork server, and was charged for its start. On two short JavaScript seeds, `(not sampled)` was 58%.
  Each job now executes an empty plan on both servers first, which leaves 9% (one run each).

## Causes

The core's causal key is a hash, and names no root. Adding a root to every pending event would cost each campaign for a rare command, so the
executor follows the trace instead: messages by key, connections by ID, and timers and syncs by due time.

The manual profiles made a timer of 0.9 s or more a root. With that rule, a poll each 100 ms belongs to the start forever. So delays add up along a
path, and each later period of a root's timer is a root. A backoff timer would have been an idle timer, so one that connects after a
failure counts as a reconnect.

What the trace cannot tell apart: two timers of one process with the same name and due time, and, in the process host, the threads behind one
timer, which has the name of a system call.

## Functions

Backtraces of linked and embedded engines use the hang's signal and buffer, so parts of earlier releases work too. A task with child processes answers
that request by ending, so the process host and the stdio protocol have no functions. The process host could get them from its interrupt
signal and the unwinder that locates its hangs; that is the next step.

## The PostgreSQL example

On `release` seeds 300 to 303, `edit` had 64% of the time. The database and the two API instances had 756,000 of 981,000 events: each commit wakes
every waiting pull, which prepared its statement again. The API now prepares both of its statements once for each connection.

| Seeds | Events before | After | CPU seconds before | After | Ratio of the means |
| --- | --- | --- | --- | --- | --- |
| `release` 300 to 303 | 981,357 | 615,864 | 95.8, 75.7, 92.8 | 89.2, 83.2, 76.8 | 1.06 |
| `release` 9000 to 9002 | 292,152 | 251,575 | 26.8, 28.0, 25.5 | 25.6, 23.8, 24.8 | 1.08 |
| `quick` 200 to 219 | | | 20.8, 23.2, 24.0 | 20.1, 24.4, 26.2 | 0.96 |

These are alternating runs of `run --execution-count 1`, with a debug build of syncsim, on 32 cores under a load of 150 to 300. The events are exact. The
ranges of the times overlap in each row, so **a gain in CPU time is not established**, and the 1.37 of an earlier single run (seeds 9000 to 9004 and 9012) was not
reproduced. On seeds 300 to 303 the database's events halved, but its time fell only from 44 s to 39 s (one profile each): the events that were removed are
cheap ones. This is a change of the engine, and no gain of the host.

What the profile shows and remains:

- Timers of the database that write are 12% of seeds 300 to 303, and 36% of 9000 to 9002. The trace suggests autovacuum's workers and the WAL writer, which was not
  confirmed. They are PostgreSQL's defaults, so they stay.
- Reads of the harness are 5% to 17%, because the client replays a notebook's log for each. A table of current rows would remove most of that; it was not tried.
