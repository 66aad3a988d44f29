# The cost of the JavaScript platform's APIs

## Problem

On the TypeScript template, 38% of the CPU time was HTTP: undici's `Request`, `Response` and `Headers`, a `ReadableStream` for each
body, an `AbortSignal` for each request, and Node's HTTP server on Node's streams. Loading undici cost each execution 20 ms more.
The client of `WebSocket` went through `ClientRequest`, a `Duplex` and a `Writable`.

## Decisions

| Subject | Chosen | Rejected |
| --- | --- | --- |
| The classes of `fetch` | Our own. A body is a string or a buffer, and gets a stream only when the engine asks for one. web-platform-tests and the probes check them. | Fast paths around undici's: each object still needs its constructor, which is the cost. `node-fetch` and `whatwg-fetch`: neither has web streams or a browser's header guards. |
| `node.serveHttp` | The parser of the client, directly on the byte stream | Node's server. `node:http` keeps it, because frameworks depend on its objects. |
| The HTTP parser | Ours, which reads a usual head with one conversion to text | `http-parser-js` and Node's private binding of llhttp, neither of them measured. The client must be as lenient as Chromium, and equal under all versions of Node. |
| `WebSocket` | The handshake on that parser, the decoder of `ws` without its stream, and one buffer for each frame | The encoder of `ws`, which needs a socket and makes three copies |
| Server-sent events | eventsource-parser 4, although it declares Node 22 | Version 3, which drops the `id` of a block without data, and with it a client's cursor |
| `Set-Cookie` | set-cookie-parser | A whole jar such as tough-cookie, whose list of public suffixes would be in every build |

The replacements kept the trace hashes of the template and of Hocuspocus.
