// An HTTP server that puts all changes in one order. It holds a request that has none to send or get.

import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

import { openJournal } from "./journal.mjs";

const POLL_MILLIS = 240_000;

const journal = await openJournal(process.argv[2] !== "no_sync");
const commits = new EventEmitter().setMaxListeners(0);
const isNew = (change) => journal.entries.every(({ edit }) => edit !== change.edit);

createServer(async (request, response) => {
  const body = await json(request).catch(() => undefined);
  if (body === undefined) return response.destroy();
  if (request.url === "/push") {
    await journal.append(() => body.filter(isNew));
    commits.emit("commit");
    return response.end("[]");
  }
  if (body >= journal.entries.length) {
    await once(commits, "commit", { signal: AbortSignal.timeout(POLL_MILLIS) }).catch(() => {});
  }
  response.end(JSON.stringify(journal.entries.slice(body)));
}).listen(8080);
