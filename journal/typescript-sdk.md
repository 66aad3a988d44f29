# Containing JavaScript without changing the engine

## Problem

Published engines keep state in modules and call globals. Each node needs its own module state, and
everything asynchronous must finish inside a handler, in a repeatable order.

## Decisions

**The simulated APIs live in the host realm, and binary classes are shared.** Evaluating them in each
context would have needed polyfills of `Buffer`, `EventEmitter`, `Request` and streams. Passing host
objects has the known `instanceof` problem, and libraries even compare `constructor === Uint8Array`. Typed
arrays have no literal syntax, so giving every context the host's constructors removes the second realm for
all binary data. What has literals (`Object`, `Array`, `Error`, `Promise`) gets a `Symbol.hasInstance` that
accepts both, and JSON is parsed by the context's own `JSON`.

**A handler ends after one `setImmediate`.** A context's own microtask queue (`microtaskMode`) drains
synchronously, but promises of `Response` and streams belong to the host's queue, and unhandled rejections
are reported only when control returns to Node.

**`crypto.subtle` is the real one, awaited at a fixed point.** Reimplementing it synchronously would have
covered a few algorithms. Instead the operation starts on the thread pool, and the handler waits for it in
call order. Only key generation is replaced, and the three randomized algorithms are traps.

**Unsupported globals are undefined; unsupported modules are traps.** A getter that throws would break
`typeof indexedDB`, which libraries use to choose a backend. So the `ReferenceError` gets the advice.

**The SDK is written into the project at every build.** A vendored copy can be older than the runner that
it talks to.

## What went wrong

- The test that hashes every clock found a leak: Node's `File` takes `lastModified` from a copy of
  `Date.now` made at its start-up, which replacing `Date` does not reach. The boundary of a multipart body
  is patched for the same reason.
- A custom model's state is never empty, so an adapter whose `readState` returned a constant passed. The
  model now compares with the state before the first edit. `JSON.stringify` turns a `Map` into `{}`, which
  would also have converged; that is now an error.
- `scanPrefix` first visited every key, and `append` copied the file. Both were quadratic over an execution.
- The `debug` package removes a `localStorage` key when it loads, which put a write and a sync into every
  node start. A write that changes nothing is now skipped.

## The adapters

The first Yjs relay pushed each update by itself and found nothing on 13.5.10 in 500 seeds. The defect needs
an input of `mergeUpdates` that has a gap *and* starts with a duplicate, and a snapshot that starts at
clock 0 is almost always read first. Once the client merged its outbox into one push, as the Yjs API
suggests, 45 of 300 seeds failed. A defect in a library is found only through an adapter that uses that
part of it.

The same adapter returned no title for a note in one seed. That was the adapter's mistake: Yjs applies the
deletions of an early update at once and keeps its insertions pending.

automerge-repo failed the very first seed with an endless exchange of messages. The wrong guess was a
fault in the simulated WebSocket. Decoding the messages showed a server that believed it had sent a change:
its sync state is reset in `beginSync`, which runs only for documents that it announces. On real sockets the
same loop made 12,982 messages in 10 s. One such execution took 141 s, because the simulator allows 50,000
chained events, so the adapter announces to members by default and keeps the other policy as an option.

One seed in 2,000 still looped, and it looked like the same defect. Its messages showed another: the server
had saved a sync state that named a change which no node had any more.
