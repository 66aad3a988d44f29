/** RxDB's WebSocket server. Its free storages for Node are in memory, or take any `localStorage`. */

import { startWebsocketServer } from "rxdb/plugins/replication-websocket";
import { getRxStorageLocalstorage } from "rxdb/plugins/storage-localstorage";
import type { BackendNode } from "syncsim";

import { openDatabase } from "./database.js";

export async function startBackend({ storage, members }: BackendNode): Promise<void> {
  const pendingItems = new Map<string, string>();
  // The items of one bulk write become one durable batch, before its response is sent.
  function commitItems(): void {
    storage.writeBatch(pendingItems);
    storage.syncBlocking();
    pendingItems.clear();
  }
  const localStorage = {
    getItem: (key: string) => pendingItems.get(key) ?? storage.getText(key) ?? null,
    setItem(key: string, value: string): void {
      if (pendingItems.size === 0) queueMicrotask(commitItems);
      pendingItems.set(key, value);
    },
  } as Storage;
  storage.syncBlocking();
  const itemStorage = getRxStorageLocalstorage({ localStorage });
  const database = await openDatabase(itemStorage, [...members.keys()]);
  startWebsocketServer({ database, port: 443 });
}
