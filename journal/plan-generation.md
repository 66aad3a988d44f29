# Generating plans that span months at a bounded cost

## Problem

The `release` preset must range from two devices to 200 clients in one notebook, and from minutes to
months. The cost of an execution follows the time for which devices run: 200 clients with a 30 s
heartbeat for 120 days are 69 million heartbeats, of three events each (calculated). A generator that
draws clients and duration independently has a mean cost that those few seeds dominate.

## Options

| Option | Outcome |
| --- | --- |
| Cap the duration by the client count | Cheap, but no large notebook ever meets a month-long timer. It remains the fallback for a contract without suspension. |
| Long offline periods only | An offline device still runs its timers, such as reconnect backoff, so the cost stays proportional to time. Not built. |
| Wake each device around its own edits | With 5,000 edits over months, two devices are almost never awake together, so nothing races. Not built. |
| **Sessions** | Generate everything on a short timeline, then cut it and insert pauses in which all devices are suspended. Chosen. |

With sessions, the number of steps and heartbeats does not depend on the duration, and aimed faults keep
their millisecond offsets, because only the gaps at the cuts grow. A fault that spans a cut grows with
it, which yields absences of weeks without further code. `max_device_time` is itself log-uniform, so
seeds also differ in density: 5,000 edits within five minutes, or spread over days.

## Sampling without floating point

`ln` and `exp` differ between native and wasm builds, and a latency reaches the trace hash. The `libm`
crate would be portable, but the simulator draws a latency for every message. A log-normal sample is
instead one lookup in a 129-entry table of normal quantiles and one cubic for `2^x`, all in integers. The
power is within 0.02% of the exact one, and the tail ends at 3.5 standard deviations. Constructing a
sampler costs two 16-step logarithms, so a `Network` step needs no table of its own.

## Targets of edits

An edit whose target its author has not received falls back to another item, so a shrunk plan could say
one thing and do another. The generator therefore tracks the items of each notebook and prefers old ones,
which most authors have. Only every second item can be deleted, so that deletions cannot hide all losses.
A deleted item stays a target for eight more edits, which gives updates that are concurrent with a deletion.

## A mistake

The first version gave every scenario a varying latency. In unordered mode that reorders messages, also
for an engine whose contract excludes reordering. Reading the simulator's delivery code showed it before
any engine did. The first fix, one constant latency per seed, was wrong too: delivery becomes prompt at
the barrier, so later messages overtook earlier ones. Such a contract now gets no latency step at all.
