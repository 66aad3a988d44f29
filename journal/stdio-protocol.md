# One round trip an event for child processes

## Problem

The engine boundary has calls that return values inside a handler: storage reads, IDs of timers and
connections, time, randomness, fault points. Forwarded one by one, each is a round trip, and an earlier
prototype had measured 11 µs for one on a shared core and 72 µs across cores. Batching events does not
help, because they are hundreds of virtual milliseconds apart.

## Options

| Call | Considered | Chosen |
| --- | --- | --- |
| Storage reads | A query for each read; a cache with queries on a miss | The start request carries the node's whole storage, and the child applies its own writes to that copy. Only a crash changes storage behind the node's back, and a crash is followed by a start. The price is a start that costs as much as the storage is large. |
| IDs | Predict the simulator's IDs | The child numbers its own timers, syncs and connections. Accepted connections are even and its own are odd, so neither side asks. |
| Randomness | One seed at each start | A key in every request. With one stream for a node's lifetime, deleting a step would change every later draw of that node, which is what stops shrinkers. |
| Fault points | Send a decision for every declared point with every request | An interim response. Asking in advance would count faults that the engine never reached. It is the only second round trip. |
| Encoding | A binary framing | JSON lines with base64: the Python engine needs the standard library only. In a profile of the conformance engine, reading and writing lines in JavaScript took 12 ms of about 200. |

## Garbage must never parse

A child that logs JSON to stdout would be a valid response if all fields were optional. So a response
must repeat the request's `id`, and unknown fields are errors. A duplicated response fails at the next
request for the same reason.

## What is a result

An exit status or a segfault is a function of the plan, so it is `engine_error`. A kill, the memory limit
and a child that sleeps are not: the resident size is sampled, so two executions would stop at different
events and be reported as nondeterministic. They are failed attempts. A sleeping child uses no CPU time
and would never reach the CPU timeout, so the runner counts polls in which the child is asleep and its CPU
time is unchanged. Counting polls instead of seconds keeps a paused machine from looking like one.

A write to a child that has just exited either succeeds or gets `EPIPE`, depending on timing. `EPIPE` is
therefore ignored, and the result comes from the end of stdout and the exit status alone.

## Conformance by trace hash

The first idea was to compare outcomes across languages. But timer names, IDs and random draws are not in
the trace hash, so one engine written in Rust, Python and TypeScript can have *equal hashes*. That checks
every payload, clock value, storage write and their order at once. The three agreed on the first run.

## Streams and calls

Paths and handles have results that the child cannot predict: another process of the device holds a lock, or the disk is
full. A copy of the file system in each child would be a second implementation of it. So each such operation is a call,
which is an interim response as a fault point is.

Streams are not calls. With the core's readiness events, each delivery would cost three round trips (the event, a read, and
the read that finds nothing), and each write one. The runner therefore reads and buffers as libuv does. The child asks
for the number of unsent bytes only after it has written much, and resuming a paused stream is a call because the core does
not report unread bytes again.
