/** Reproduces `stuck_backoff` of ../README.md without syncsim: `node reproduce-backoff.js`. */

import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout } from "node:timers/promises";

import PouchDB from "pouchdb-node";

/** Returns the connections that a replication makes in 3 s to a server that resets each. */
async function countConnections(randomValue) {
  let connectionCount = 0;
  const server = createServer((socket) => {
    connectionCount++;
    socket.resetAndDestroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${server.address().port}`;
  const replication = PouchDB.replicate(`${url}/a`, `${url}/b`, { live: true, retry: true });
  // Only the random number of the first delay is chosen.
  replication.once("paused", () => {
    const { random } = Math;
    Math.random = () => ((Math.random = random), randomValue);
  });
  await setTimeout(3000);
  replication.cancel();
  return connectionCount;
}

console.log("After a first delay of 1 s:", await countConnections(0.5), "connections");
console.log("After a first delay of 1 ms:", await countConnections(0.0007), "connections");
process.exit(0);
