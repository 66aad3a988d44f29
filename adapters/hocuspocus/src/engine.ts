/** Yjs with y-indexeddb and the Hocuspocus provider. README.md lists the defects that this finds. */

import { HocuspocusProvider, HocuspocusProviderWebsocket } from "@hocuspocus/provider";
import {
  type ClientNode,
  defineEngine,
  excludeListedFaults,
  type Row,
  type RowEdit,
} from "syncsim";
import { IndexeddbPersistence } from "y-indexeddb";
import * as Y from "yjs";

async function openNotebook(
  node: ClientNode<"acknowledge_backend">,
  websocketProvider: HocuspocusProviderWebsocket,
  name: string,
) {
  const document = new Y.Doc();
  const rows = document.getMap<Y.Map<string>>("rows");
  const persistence = await new IndexeddbPersistence(name, document).whenSynced;
  const provider = new HocuspocusProvider({ websocketProvider, name, document });
  const unsyncedEdits: number[] = [];
  provider.on("unsyncedChanges", ({ number }: { number: number }) => {
    if (number === 0) for (const id of unsyncedEdits.splice(0)) node.acknowledgeEdit(id, "backend");
  });
  provider.attach();

  function applyEdit(edit: RowEdit): void {
    const key = String(edit.row);
    if (edit.kind === "insert_row") rows.set(key, new Y.Map<string>(Object.entries(edit.columns)));
    else if (edit.kind === "update_row") rows.get(key)?.set(edit.column, edit.value);
    else rows.delete(key);
    if (node.options.acknowledge_backend === "on") unsyncedEdits.push(edit.id);
    // y-indexeddb has no promise for a write. A later strict transaction makes that write durable.
    const database = persistence.db as IDBDatabase;
    const transaction = database.transaction(["updates", "custom"], "readwrite", {
      durability: "strict",
    });
    transaction.objectStore("custom").put(edit.id, "last edit");
    transaction.oncomplete = () => node.acknowledgeEdit(edit.id, "local");
  }
  return { rows, applyEdit };
}

export default defineEngine({
  name: "hocuspocus",
  model: "rows",
  options: { acknowledge_backend: "off", excluded_faults: "" },
  contract: (options) => ({
    acknowledgementLevels: options.acknowledge_backend === "on" ? ["local", "backend"] : ["local"],
    survivedFaults: excludeListedFaults(options.excluded_faults),
  }),
  async startClient(node) {
    const socket = new HocuspocusProviderWebsocket({ url: "wss://backend" });
    const openEntry = async (id: number) =>
      [id, await openNotebook(node, socket, `notebook-${id}`)] as const;
    const notebooks = new Map(await Promise.all(node.notebooks.map(openEntry)));
    return {
      applyEdit: (notebook, edit) => notebooks.get(notebook)?.applyEdit(edit),
      listItems: (notebook) => [...(notebooks.get(notebook)?.rows.keys() ?? [])].map(Number),
      readItem(notebook, row) {
        const columns = notebooks.get(notebook)?.rows.get(String(row));
        return columns && { columns: columns.toJSON() as Row["columns"] };
      },
    };
  },
});
