/** Y-Sweet's provider with its offline support. README.md lists the defects that this finds. */

import { createYjsProvider, EVENT_LOCAL_CHANGES } from "@y-sweet/client";
import { type ClientNode, defineEngine, excludeFaults, type Row, type RowEdit } from "syncsim";
import * as Y from "yjs";

const SERVER_URL = "http://y-sweet:8080";
const REQUEST_TIMEOUT_MILLIS = 30_000;
/** The provider has no event for the end of its load from IndexedDB. */
const LOAD_MILLIS = 1_000;

async function postJson(path: string, body: object): Promise<unknown> {
  const response = await fetch(`${SERVER_URL}${path}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response.json();
}

/** What the application's own endpoint would do for the client. */
async function fetchToken(docId: string) {
  await postJson("/doc/new", { docId });
  return (await postJson(`/doc/${docId}/auth`, {})) as {
    url: string;
    baseUrl: string;
    docId: string;
  };
}

function openNotebook(node: ClientNode<"backend_crash">, docId: string) {
  const document = new Y.Doc();
  const rows = document.getMap<Y.Map<string>>("rows");
  const options = { offlineSupport: true, showDebuggerLink: false };
  const provider = createYjsProvider(document, docId, () => fetchToken(docId), options);
  const unsyncedEdits: number[] = [];
  provider.on(EVENT_LOCAL_CHANGES, (hasLocalChanges: boolean) => {
    if (hasLocalChanges) return;
    for (const id of unsyncedEdits.splice(0)) node.acknowledgeEdit(id, "backend");
  });

  function applyEdit(edit: RowEdit): void {
    const key = String(edit.row);
    if (edit.kind === "insert_row") rows.set(key, new Y.Map<string>(Object.entries(edit.columns)));
    else if (edit.kind === "update_row") rows.get(key)?.set(edit.column, edit.value);
    else rows.delete(key);
    unsyncedEdits.push(edit.id);
  }
  return { rows, applyEdit };
}

export default defineEngine({
  name: "y-sweet-client",
  model: "rows",
  options: { backend_crash: "on" },
  contract: (options) => ({
    acknowledgementLevels: ["backend"],
    survivedFaults:
      options.backend_crash === "on" ? excludeFaults() : excludeFaults("backend_crash"),
  }),
  async startClient(node) {
    const notebooks = new Map(
      node.notebooks.map((id) => [id, openNotebook(node, `notebook-${id}`)]),
    );
    await new Promise((resolve) => setTimeout(resolve, LOAD_MILLIS));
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
