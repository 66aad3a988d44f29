# Making the JavaScript platform agree with Node

## Problem

A simulated API that differs from the real one gives both wrong verdicts. An outside set of 58 probes, run on
Node with `ws` and in the simulation, differed in 36. Besides, `localStorage.setItem` synced the whole
key-value store, so an engine that never synced passed 60 of 60 seeds. And a multipart boundary was
`000000000NaN` on Node 24.16, so a saved failure did not replay on 24.4.

## Decisions

**Each part of an API works or is refused.** Options that only need a few lines were implemented
(`maxPayload`, `autoPong`, `handshakeTimeout`, redirects, `content-encoding`). Those that need sockets or an HTTP
server are `unsupported`. The refusal names known options and ignores unknown ones, as `ws` does, because libraries
pass their own settings through. Of the 58 probes, 57 now agree. The other lists four globals that are still
undefined, and using one is `unsupported`. The repository has its own probes, which wait for events and never for a
duration, so that they are reliable on real Node under load.

**A task is a real callback of the event loop.** Tasks ran in a promise continuation, so their promises ran before
their ticks. Two `setImmediate` calls in a row fix that at no further turn of the loop: the first runs the task, and
Node drains ticks, microtasks and rejections before the second.

**`localStorage` is two files of its own.** The options were:

| Option | Fault |
| --- | --- |
| The key-value store, synced after 5 s | The sync covers the engine's other values, and the engine's syncs cover it. |
| A delayed write without a sync, as Chromium's database does | The simulated disk has no background writeback, so a power loss days later would lose it. |
| Snapshots in two files in turn, each with a sync of that file only | A commit costs the size of all items. Chosen; there is about one a minute. |

The delay is Chromium's: 5 s, and 60 commits an hour averaged since the storage was opened. Its limit on bytes an
hour is not simulated. The stdio protocol gained the sync scope of one file for this.

**Replace Node's implementation wherever its output reaches a trace.** The first fix for the boundary had patched
`crypto.randomInt`, which Node then called with other arguments. The SDK now encodes `FormData` itself. The
search for the same class found more:

- The number of microtasks in `response.json()` is an implementation detail, and decides the order of concurrent
  reads. Their results are now delivered as tasks, in call order.
- `File` objects that Node makes inside `FormData` had the real clock.
- Deflate is Chromium's variant in official builds and the system's zlib in others. pako compresses instead.
- `path.resolve` showed the build's temporary directory, and `URL.createObjectURL` real entropy.
- `error.stack` had frames of built-in functions that Node had called, and positions in a bundle whose target was the
  installed version.

`scripts/compare-node-versions` gives equal hashes on 20.18, 20.20, 22.9, 22.22, 24.4 and 24.16 for the SDK's tests,
the probes and the three adapters. A build still needs its major version, because V8's built-ins and feature
detection differ between majors. `Intl`, Node's error messages, Brotli and Zstandard remain Node's own.

**The pool of `Buffer` belongs to the node.** Node's pool would show other nodes' bytes, and its offsets depend on what
Node's own code allocated. So Node's pool stays off, and the engine gets a class with the same prototype that copies small
results into a pool for each node.

**A missing member stays undefined.** A trap would break `process.memoryUsage?.()`. So the exception is classified
instead: a `ReferenceError` for a global that Node or a browser has, or a `TypeError` whose message or source line
names such a member. A misspelled member is still the engine's failure.

**A hang is located by a second thread.** `node --trace-sigint` costs nothing and prints the stack of a busy loop, but
printed no frame for `for (;;) await null` on Node 20 and 24. Counting promises with a hook would have slowed every
execution. The inspector pauses the main thread in both cases, and its thread starts only when the runner may ask.

## Not fixed

Objects that Node's modules create have [the prototypes of the host's realm](bug-javascript-objects-of-host-realm.md).

## What the stricter reads found

With reads validated as the engine returned them, TinyBase failed `unreadable_item` in 10 of the first 28 seeds. That was
our adapter: its persister saved the `undefined` of a deleted cell as JSON's `null`, which TinyBase takes for a value. A
deleted row came back after a restart with `null` in every cell, and the SDK had dropped such a row from the state.
