/** Reproduces the defect of ../README.md without syncsim, on two local databases: `node reproduce.js`. */

import { once } from "node:events";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

import PouchDB from "pouchdb-node";

const directory = mkdtempSync(join(tmpdir(), "pouchdb-"));
const server = new PouchDB(join(directory, "server"));
const client = new PouchDB(join(directory, "client"));

/** Resolves when `replication` has copied the new document and written both checkpoints. */
async function replicateDocument(replication, _id) {
  const change = once(replication, "change");
  await server.put({ _id });
  await change;
  await once(replication, "paused");
}

const replication = client.replicate.from(server, { live: true });
await replicateDocument(replication, "before the backup");
cpSync(join(directory, "client"), join(directory, "backup"), { recursive: true });
await replicateDocument(replication, "after the backup");
replication.cancel();

const restored = new PouchDB(join(directory, "backup"));
await restored.replicate.from(server);
const { rows } = await restored.allDocs();
console.log(
  "After a complete replication, the restored client has",
  rows.map(({ id }) => id),
);
rmSync(directory, { recursive: true });
process.exit(0);
