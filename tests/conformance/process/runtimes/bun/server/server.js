// The server of ../../../node, on `Bun.serve`.

import { EventEmitter, once } from "node:events";

import { openJournal } from "./journal.mjs";

const POLL_MILLIS = 240_000;

const journal = await openJournal(Bun.argv[2] !== "no_sync");
const commits = new EventEmitter().setMaxListeners(0);
const isNew = (change) => journal.entries.every(({ edit }) => edit !== change.edit);

Bun.serve({
  port: 8080,
  routes: {
    async "/push"(request) {
      const changes = await request.json();
      await journal.append(() => changes.filter(isNew));
      commits.emit("commit");
      return Response.json([]);
    },
    async "/pull"(request, server) {
      server.timeout(request, 0);
      const cursor = await request.json();
      if (cursor >= journal.entries.length) {
        await once(commits, "commit", { signal: AbortSignal.timeout(POLL_MILLIS) }).catch(() => {});
      }
      return Response.json(journal.entries.slice(cursor));
    },
  },
});
