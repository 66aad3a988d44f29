# Error responses

## Problem

A proxy answers 429 or 5xx, and a client takes that for a permanent rejection, or for proof that nothing was committed. The fault must be
written once, for connections of opaque messages and for real HTTP on byte streams.

## One mechanism

| Option | Result |
| --- | --- |
| Each host injects it in its `fetch` | Rejected: the process host sees only bytes, and hosts simulate nothing. |
| Replace one response and keep the connection | Rejected: the core cannot tell which message answers which, and a gap breaks an ordered connection. |
| Act when a request arrives, deliver nothing further, answer and close | Chosen. It is what `Connection: close` does, and an engine that ignores the status sees an ordinary close. Every design of `tests/correct-engines` that survives resets passed without a change. |

The proxy acts at delivery, not at the send, so that on an unordered connection the close cannot overtake a request that is to be handled.
It gives the backend 1 s for that. The status is not a new variant of `Event` or `RequestError`, which released engines match on.

## Finding requests in a stream

| Option | Result |
| --- | --- |
| A request starts with the first client bytes after server bytes | Rejected: wrong for WebSocket frames, `100 Continue`, streamed responses and other protocols, where an injected response corrupts the stream of a correct engine. |
| `httparse` | It parses heads from whole buffers, but not bodies, and the SDK would gain a dependency for three header fields. |
| Track the framing of both directions, and give up on anything else | Chosen: about 190 lines, active only in plans that have the fault. |

A request that is not handled loses the segment that completes its head. The proxy discards the rest of the client's upload instead of
resetting, which could destroy the unread response.

A 429 is never generated after the handling, because no rate limiter does that and a correct client may rely on it. `Retry-After` is
sent but not enforced. A client that retries without any delay at first passed; see [public-reports.md](public-reports.md).
