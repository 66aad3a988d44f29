/** PouchDB with live, retrying `sync`. A notebook is a database. README.md lists the defects that this finds. */

import PouchDB from "pouchdb-browser";
import { defineEngine, excludeListedFaults, type Row } from "syncsim";

function ignoreMissing(error: unknown): undefined {
  if ((error as PouchDB.Core.Error).status !== 404) throw error;
}

export default defineEngine({
  name: "pouchdb",
  model: "rows",
  options: { excluded_faults: "" },
  contract: (options) => ({
    // A write resolves before IndexedDB has made it durable, and `sync` does not report single writes.
    acknowledgementLevels: [],
    conflictPolicy: { scope: "per_row", deletion: "update_wins" },
    // The delay between retries grows to 10 minutes.
    maxConvergenceTime: "15m",
    survivedFaults: excludeListedFaults(options.excluded_faults),
  }),
  startClient(node) {
    const databases = new Map(node.notebooks.map((id) => [id, new PouchDB<Row>(`notebook${id}`)]));
    const getDatabase = (notebook: number) => databases.get(notebook) as PouchDB.Database<Row>;
    for (const [id, database] of databases) {
      // Each `sync` holds a long poll, and a browser opens only six connections to one host.
      const url = `http://shard${id}.backend:5984/notebook${id}`;
      const sync = database.sync(url, { live: true, retry: true });
      void sync.on("error", console.error);
    }
    return {
      editsMayWait: true,
      async applyEdit(notebook, edit) {
        const database = getDatabase(notebook);
        const _id = String(edit.row);
        if (edit.kind === "insert_row") {
          await database.put({ _id, columns: edit.columns });
        } else if (edit.kind === "delete_row") {
          // Deleting only the winning revision would make a conflicting one visible.
          const { _rev, _conflicts = [], columns } = await database.get(_id, { conflicts: true });
          const createTombstone = (_rev: string) => ({ _id, _rev, _deleted: true, columns });
          await database.bulkDocs([_rev, ..._conflicts].map(createTombstone));
        } else {
          const row = await database.get(_id);
          await database.put({ ...row, columns: { ...row.columns, [edit.column]: edit.value } });
        }
      },
      listItems: async (notebook) =>
        (await getDatabase(notebook).allDocs()).rows.map(({ id }) => Number(id)),
      async readItem(notebook, id) {
        const row = await getDatabase(notebook).get(String(id)).catch(ignoreMissing);
        return row && { columns: row.columns };
      },
    };
  },
});
