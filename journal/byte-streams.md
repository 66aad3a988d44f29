# Byte streams

## Problem

Unmodified programs use TCP: listeners, partial reads, short writes, half-close and resets. The network had only messages.
Faults, shrinking, traces, the idle budget and the evidence for acknowledgements all work on messages, and released
engines match on `Event` without a wildcard.

## A stream is an ordered connection

| Option | Result |
| --- | --- |
| A second network of byte queues | Rejected: every fault, shrink pass and report would need a second form. |
| A library that frames bytes over today's connections, inside the engine | Rejected: window updates would be traced, faulted and metered as messages, a keepalive could not differ by end, and each host would repeat it. |
| Segments as the messages of an ordered connection, with buffers at its ends | Chosen. No plan, trace or failure format changed. |

Order became a property of the connection instead of the world, so a stream is ordered under an `Unordered` contract too.
A message pays one test of a pointer. The end of one direction is an empty segment, so it queues behind delayed bytes and
can be lost with the connection. Window updates are not messages: they take 10 ms, and are lost only on a broken stream.

## Events

A new variant of `Event` would break released matches, and `#[non_exhaustive]` would too. `Node::handle_stream_event` has a
default that fails, and only a node that listens or connects gets such an event. Events report readiness and the engine
reads, because a host must answer `recv` with the caller's buffer size, and unread bytes are what causes backpressure.
Streams are accepted at once, as a kernel does; a host keeps the queue of `accept`.

## Cutting and joining

Cutting at a fixed segment size would never split a short frame. The seed cuts about one write in four, half of the time
within 8 bytes of its start. Reporting each segment at once would never join two frames, and always queueing the
report would join all parts again, because they arrive at the same time. So the segment's key chooses.

The window is a fixed 128 KiB. A seeded window of 4 KiB would expose ignored short writes in smaller engines, but we
expect it to deadlock programs that work on Linux's default buffers, and each window costs two of the 5,000 events
that count as an endless chain.

## Results

The engine in `crates/syncsim-core/tests/stream_engine` pads each entry to 8 KiB. Failures in 300 seeds of `quick`:

| Defect | Failures |
| --- | --- |
| None | 0 |
| Discards a partial frame | 300 |
| Decodes only the first frame of a read | 300 |
| Ignores a short write | 295 |
| A client without a keepalive | 3 |

The last one is rare because it needs a silent break after which the client neither writes nor sees another fault.

A one-time probe on Linux's loopback agreed on half-close, and on bytes that stay readable after a reset. It corrected one
guess: a write after the peer's orderly close ends in `EPIPE`, not `ECONNRESET`. It is no test, because it has to wait in
real time for each delivery.

## Not simulated

Loopback streams, a listen backlog, urgent data and addresses. A reset is reported to every later call, where Linux
reports it once. A power loss resets the peer's streams, as it does its message connections; a real one is silent.
