/** RxDB on Dexie in several tabs, with its own WebSocket replication. */

import { addRxPlugin } from "rxdb";
import { RxDBLeaderElectionPlugin } from "rxdb/plugins/leader-election";
import { replicateWithWebsocketServer } from "rxdb/plugins/replication-websocket";
import { getRxStorageDexie } from "rxdb/plugins/storage-dexie";
import { ALL_FAULTS, defineEngine, type FaultKind } from "syncsim";

import { getCollectionName, openDatabase } from "./database.js";

const FAULTS: FaultKind[] = [...ALL_FAULTS, "tab"];

addRxPlugin(RxDBLeaderElectionPlugin);

/** Gives each `error` event the property `error`, which RxDB reads and a browser's event lacks. */
class DescribedWebSocket extends WebSocket {
  constructor(url: string | URL) {
    super(url);
    this.addEventListener("error", (event) => Object.assign(event, { error: new Error("failed") }));
  }
}

export default defineEngine({
  name: "rxdb",
  model: "rows",
  options: { excluded_faults: "", error_events: "plain" },
  contract: (options) => ({
    acknowledgementLevels: ["local"],
    // The default conflict handler keeps the server's version.
    conflictPolicy: { scope: "server_wins" },
    survivedFaults: FAULTS.filter((fault) => !options.excluded_faults.split(",").includes(fault)),
  }),
  async startClient(node) {
    if (node.options.error_events === "described") self.WebSocket = DescribedWebSocket;
    const storage = getRxStorageDexie({ chromeTransactionDurability: "strict" });
    const { collections } = await openDatabase(storage, node.notebooks);
    for (const [replicationIdentifier, collection] of Object.entries(collections)) {
      const url = "wss://backend";
      void replicateWithWebsocketServer({ collection, replicationIdentifier, url, live: true });
    }
    const listRows = (notebook: number) => collections[getCollectionName(notebook)].find().exec();
    const indexes = new Map<string, number>();
    return {
      async applyEdit(notebook, edit) {
        const collection = collections[getCollectionName(notebook)];
        const id = `${notebook}/${edit.row}`;
        if (edit.kind === "insert_row") {
          await collection.insert({ id, columns: edit.columns });
        } else if (edit.kind === "update_row") {
          const row = await collection.findOne(id).exec(true);
          const cell = { [edit.column]: edit.value };
          await row.incrementalModify((old) => ({ ...old, columns: { ...old.columns, ...cell } }));
        } else {
          await (await collection.findOne(id).exec(true)).incrementalRemove();
        }
        node.acknowledgeEdit(edit.id, "local");
      },
      listItems: async (notebook) =>
        (await listRows(notebook)).flatMap(({ id }) =>
          id.startsWith(`${notebook}/`) ? Number(id.split("/")[1]) : [],
        ),
      async readItem(notebook, id) {
        const [rows, key] = [await listRows(notebook), `${notebook}/${id}`];
        const findRow = () => rows.at(indexes.get(key) ?? 0);
        if (findRow()?.id !== key) rows.forEach((row, index) => indexes.set(row.id, index));
        const row = findRow();
        return row?.id === key ? { columns: row.toJSON().columns } : undefined;
      },
    };
  },
});
