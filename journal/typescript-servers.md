# Real HTTP, WebSocket and files in the JavaScript host

## Problem

The host had its own frames for HTTP and WebSocket, and 1,000 lines that imitated `ws`. No server could start from its own
entry point, because `node:http` and `node:fs` were traps, and no client could talk to a server of another host. Each
published stack that was tried needed a faked server.

## What is Node's, and what is ours

| Part | Options | Chosen |
| --- | --- | --- |
| Sockets | Node's `net.Socket` on a fake libuv handle; a `Duplex` | A `Duplex`. A handle reports through an internal array that user code cannot reach. |
| HTTP server, client, agent | Node's, on our sockets | Node's. Only `listen`, `close` and the `Date` header are replaced: they use real handles, timers or clocks. |
| `fetch` | undici with our dispatcher; Node's `http.ClientRequest` | `ClientRequest`. undici has real timers, `WeakRef`s and version-dependent headers. |
| `WebSocket` | The class of `ws`; its `Sender` and `Receiver` | The latter. The class takes its key from real entropy and its timers from the host. |
| `node:fs` | A copy of the disk in the child; a call for each operation | Calls. Locks, errors and other processes then need no second implementation. |
| Deflate | Node's streams; pako | pako, as before. Node's streams use the thread pool. |

**One connection for each `fetch`.** A pool would halve the events of a burst. But a request on a pooled connection that has
broken silently hangs for a minute, and browsers repeat such requests unasked, even a `POST`. Released engines were promised
neither. A server sees the same as behind a proxy without upstream keep-alive.

**Every port reaches a server.** Released engines listen on any port and connect to `wss://backend`, and a production client has
the URL of a proxy. So the process listens on all ports, and routes by port, or by the head of the first request if that is
ambiguous.

**A second bundle is opt-in.** Bundling every `startBackend` for Node would have changed which variant of a package released
engines get, and clients would still evaluate the server's imports. `syncsim.backend` names a module of its own. Only that bundle
is in sloppy mode, which old CommonJS packages need.

## Equal hashes across versions of Node

Node's HTTP code differs between versions in how it divides its writes, and in which chunk of a request resets the keep-alive
timeout. Consecutive writes are therefore one effect, and a socket's timer is not moved by activity but checks the time when it
fires. The default `highWaterMark` is fixed. Before the second of these, the probes differed between 20.20 and 22.9 in one timer.

A trap for a function that only newer versions have defeats feature detection: pino, and so Fastify, called `util.getCallSites`
on Node 22 and 24 and passed on 20. Such functions are now absent, and `process.version` is a constant.

## What went wrong

- Any `pipe` call reads `process.stdout`, whereupon Node makes the descriptor non-blocking. A response of more than 64 KiB then failed
  with `EAGAIN`, depending on timing. The fault was older than this work, and a probe with a message of 1 MB found it.
- A greeting that arrived in the segment of the handshake was dispatched before `open`.
- `v8.serialize` looked pure. Its bytes depend on whether V8 holds a number as an integer or a double, so it stays a trap.

## Timer names

A timer is named by the line that set it. The name is part of the idle budget's classes, so it cannot be computed for `check`
alone. Parsing the source map took 6% of a TinyBase execution, and grows with the bundle. So the bundler writes a table with the
source line of each line of the bundle. Timers and logged stacks use it, and only failures parse the map.

## Cost

Millions of instructions of the Node process for seed 1, counted by cachegrind on a recording of its input. CPU times varied by
a factor of 2 on the loaded machine, and first suggested 1.8 times for the template. The later column also has the detection of
missing APIs, which was added in between.

| Engine | Two clients, three edits: before | After | `quick`: before | After |
| --- | --- | --- | --- | --- |
| The template (`fetch`) | 1,133 | 1,314 | 1,726 | 2,133 |
| TinyBase (WebSocket) | 1,238 | 1,133 | 2,002 | 2,066 |
| Yjs (`node.connect`) | 746 | 813 | 1,169 | 1,243 |

The number of events is about the same. The template pays for cold code: Node's HTTP classes and streams are about 17% of its
profile, and undici's classes with their `ReadableStream`s 16%. Sending a string without a `Request` stream, and loading Node's
streams only on demand, saved 4% together. Driving `HTTPParser` directly for `fetch` and `serveHttp` is the next step; it was
not built.

## The adapters

Hocuspocus ran from its own `Server` without any change to the host. For PouchDB, the first choice of storage was Medea, because it
is plain JavaScript. It failed 20 of 24 seeds: it takes a string's length for its size in bytes, and so truncates every value
that is not ASCII. The server now runs on LevelDB in the process host, which also shows that the two hosts understand each other.

LevelDB then failed `recovery` with "Corruption: no meta-nextfile entry". It renames `CURRENT` without a sync of the
directory, and the simulated disk lost that rename 18 minutes later. A real file system would have committed it within seconds.
The adapter syncs the directory; the disk has no background writeback.

A trial of socket.io, Koa with axios, jsonwebtoken, fs-extra, write-file-atomic, sql.js, lowdb, ShareDB, winston, dotenv, Automerge's
build for Node, msgpackr and undici needed two additions: `bigint` statistics, and `MessagePort` in Node.
