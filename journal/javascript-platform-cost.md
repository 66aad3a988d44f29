# The cost of the JavaScript platform's APIs

## Problem

On the TypeScript template, 38% of the CPU time was HTTP: undici's `Request`, `Response` and `Headers`, a `ReadableStream` for each
body, an `AbortSignal` for each request, and Node's HTTP server on Node's streams. Loading undici cost each execution 20 ms more.
The client of `WebSocket` went through `ClientRequest`, a `Duplex` and a `Writable`.

On `release`, Hocuspocus queued thousands of IndexedDB transactions in a burst of edits. The lock table and fake-indexeddb each
scanned all of them for every new one, which was a third of that seed's profile.

## Decisions

| Subject | Chosen | Rejected |
| --- | --- | --- |
| The classes of `fetch` | Our own. A body is a string or a buffer, and gets a stream only when the engine asks for one. web-platform-tests and the probes check them. | Fast paths around undici's: each object still needs its constructor, which is the cost. `node-fetch` and `whatwg-fetch`: neither has web streams or a browser's header guards. |
| `node.serveHttp` | The parser of the client, directly on the byte stream | Node's server. `node:http` keeps it, because frameworks depend on its objects. |
| The HTTP parser | Ours, which reads a usual head with one conversion to text | `http-parser-js` and Node's private binding of llhttp, neither of them measured. The client must be as lenient as Chromium, and equal under all versions of Node. |
| `WebSocket` | The handshake on that parser, the decoder of `ws` without its stream, and one buffer for each frame | The encoder of `ws`, which needs a socket and makes three copies |
| Server-sent events | eventsource-parser 4, although it declares Node 22 | Version 3, which drops the `id` of a block without data, and with it a client's cursor |
| `Set-Cookie` | set-cookie-parser | A whole jar such as tough-cookie, whose list of public suffixes would be in every build |
| Locks | A linked queue for each name, which grants in constant time. A tab is notified only when one of its requests has all its locks. | A `Set` as the queue: V8 skips its deleted entries at each iteration |
| The old values of a strict commit | Encoded from memory after a failed sync | A read of the disk for each key before each commit |
| IndexedDB's records | A sorted array in the host, whose optimized code all realms share | The library's tree, whose recursive generators and comparisons were 8% of RxDB's profile. An insertion into the array takes linear time, which did not show in any profile. |
| IndexedDB as a whole | The library, in each realm | An implementation of our own in the host. It was not built: the library's remaining code is about 4% of RxDB's profile. |

## What each change gains

CPU milliseconds an execution, in three runs, with a new Node process for each execution. The machine had a load of 80 to 150 on 32
cores, and alternating runs of one version differed by a factor of two. So all versions of a row ran at the same time on one core,
which makes the figures of one run comparable with each other, and not with those of another run.

| Stack and seeds | Before | `fetch` and `WebSocket` | Transactions, locks and clones | Stream writes and digests | Sorted arrays |
| --- | --- | --- | --- | --- | --- |
| Template, `quick` 0-7 | 657, 578, 788 | 400, 337, 392 | | | 392, 324, 380 |
| Template, `release` 0, 2, 3 | 5,410, 5,011, 9,098 | 4,449, 3,998, 7,846 | | | 4,428, 3,971, 7,802 |
| Hocuspocus, `quick` 0, 2, 3 | 2,718, 2,791, 2,592 | 2,534, 2,558, 2,383 | 2,537, 2,548, 2,389 | 2,448, 2,498, 2,283 | 2,492, 2,472, 2,238 |
| Hocuspocus, `release` 0 | 28,970, 40,005, 37,768 | 27,411, 38,950, 35,622 | 10,782, 19,229, 14,741 | | 10,272, 18,727, 14,108 |
| RxDB, `quick` 0, 1, 3 | 2,249, 2,566, 2,674 | 2,113, 2,428, 2,480 | 2,090, 2,418, 2,439 | 2,000, 2,307, 2,317 | 2,009, 2,312, 2,300 |

Each column includes those before it. The sorted arrays gain nothing on the small stores of `quick`. In two profiles of RxDB on
`release`, of different seeds, the tree had 6% and the arrays had 1%. The trace hashes of the template and of Hocuspocus stayed equal on the
seeds of `quick`. RxDB's changed with the notifications between its tabs.

HTTP is now about 9% of the template's profile on `release`, and IndexedDB with its locks and clones 3 to 20% of the other two stacks'. The
engine, the garbage collector, the runner and the pipe between the two processes have most of the rest.

## What failed

- We expected the factor of 2.1 that a prototype for JSON bodies had on the template. `quick` gained 1.6 to 2.0, and these seeds of `release`
  1.2, because their reads and edits cost more than their requests.
- `TextDecoder` was 8% of an idle Hocuspocus, and we blamed a converter of ICU for its option `fatal`. A fast path in JavaScript had 9%. Node needs
  92 ns for ten bytes, `String.fromCharCode` 95 to 112, and a cache of recent strings 44 on a hit. The library decodes very many names.
- The default reason of `AbortController.abort` with three stack frames instead of 30 took that call from 2.6% to 2.3% of RxDB's profile, which is
  not worth the lost frames.
