/** Evolu's relay protocol and storage, on a SQLite for Node that needs no native addon. */

import "./environment.js";

import { timingSafeEqual } from "node:crypto";
import { rmSync } from "node:fs";

import * as Evolu from "@evolu/common";
import * as Relay from "@evolu/common/local-first";
import { Database } from "node-sqlite3-wasm";
import { WebSocketServer } from "ws";

rmSync("relay.db.lock", { recursive: true, force: true });
const database = new Database("relay.db");
database.exec("pragma locking_mode = exclusive; pragma journal_mode = wal");
const exec: Evolu.SqliteDriver["exec"] = ({ sql, parameters }, isMutation) =>
  isMutation
    ? { rows: [], changes: database.run(sql, parameters).changes }
    : { rows: database.all(sql, parameters) as Evolu.SqliteRow[], changes: 0 };
const createSqliteDriver = () => Promise.resolve({ exec } as Evolu.SqliteDriver);
const name = Evolu.SimpleName.orThrow("relay");
const sqlite = Evolu.getOrThrow(await Evolu.createSqlite({ createSqliteDriver })(name));
const deps = { sqlite, random: Evolu.createRandom(), timingSafeEqual };
sqlite.transaction(() => {
  if (database.get("select 1 from sqlite_master")) return Evolu.ok();
  Relay.createBaseSqliteStorageTables(deps);
  return Relay.createRelayStorageTables(deps);
});
const config = { onStorageError: console.error, isOwnerWithinQuota: () => true };
const storage = Relay.createRelaySqliteStorage(deps)(config);
const subscriptions = new WeakMap<object, Set<string>>();
const server = new WebSocketServer({ port: 443 }).on("connection", (socket) => {
  subscriptions.set(socket, new Set());
  socket.on("error", console.error).on("message", (request: Buffer) => {
    void Relay.applyProtocolMessageAsRelay({ storage })(new Uint8Array(request), {
      subscribe: (owner) => subscriptions.get(socket)?.add(owner),
      broadcast(owner, message) {
        for (const other of server.clients)
          if (other !== socket && subscriptions.get(other)?.has(owner)) other.send(message);
      },
    }).then((response) => socket.send(Evolu.getOrThrow(response).message));
  });
});
