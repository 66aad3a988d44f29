/**
 * A small sync engine over HTTP. The backend keeps one log of edits for each notebook, and a client
 * shows that log with its own unconfirmed edits on top. Replace its parts with calls to your engine.
 */

import {
  type BackendNode,
  type ClientNode,
  defineEngine,
  type KeyValueStore,
  type Row,
  type RowClient,
  type RowEdit,
} from "syncsim";

const SYNC_INTERVAL_MILLIS = 60_000;

interface SyncRequest {
  notebook: number;
  /** The length of the client's copy of the log. */
  cursor: number;
  edits: RowEdit[];
}

function loadEdits(storage: KeyValueStore, key: string): RowEdit[] {
  return JSON.parse(storage.getText(key) ?? "[]") as RowEdit[];
}

function excludeEdits(edits: RowEdit[], excluded: RowEdit[]): RowEdit[] {
  const excludedIds = new Set(excluded.map((edit) => edit.id));
  return edits.filter((edit) => !excludedIds.has(edit.id));
}

function computeRows(edits: RowEdit[]): Map<number, Row> {
  const rows = new Map<number, Row>();
  for (const edit of edits) {
    const row = rows.get(edit.row);
    if (edit.kind === "insert_row") rows.set(edit.row, { columns: edit.columns });
    else if (edit.kind === "delete_row") rows.delete(edit.row);
    else if (row) row.columns[edit.column] = edit.value;
  }
  return rows;
}

function startBackend(node: BackendNode): void {
  node.serveHttp(async (request) => {
    const { notebook, cursor, edits } = (await request.json()) as SyncRequest;
    const log = loadEdits(node.storage, `log/${notebook}`);
    // A client repeats a request whose response was lost.
    log.push(...excludeEdits(edits, log));
    if (edits.length > 0) node.storage.put(`log/${notebook}`, JSON.stringify(log));
    await node.storage.sync();
    return Response.json(log.slice(cursor));
  });
}

function startClient(node: ClientNode<"bug">): RowClient {
  const { storage } = node;
  const loadLog = (notebook: number) => loadEdits(storage, `log/${notebook}`);
  const loadOutbox = (notebook: number) => loadEdits(storage, `outbox/${notebook}`);
  // Without it, reading all rows would parse the log once for each.
  const rowCache = new Map<number, Map<number, Row>>();

  function getRows(notebook: number): Map<number, Row> {
    let rows = rowCache.get(notebook);
    rows ??= computeRows([...loadLog(notebook), ...loadOutbox(notebook)]);
    rowCache.set(notebook, rows);
    return rows;
  }

  async function syncNotebook(notebook: number): Promise<void> {
    if (!navigator.onLine) return;
    const log = loadLog(notebook);
    const request: SyncRequest = { notebook, cursor: log.length, edits: loadOutbox(notebook) };
    const received = await fetch("https://backend/sync", {
      method: "POST",
      body: JSON.stringify(request),
    })
      .then((response) => response.json() as Promise<RowEdit[]>)
      .catch(() => []); // The next interval retries.
    log.push(...received);
    if (log.length <= loadLog(notebook).length) return;
    const outbox = loadOutbox(notebook);
    const unconfirmed = excludeEdits(outbox, log);
    storage.writeBatch([
      [`log/${notebook}`, JSON.stringify(log)],
      [`outbox/${notebook}`, JSON.stringify(unconfirmed)],
    ]);
    rowCache.delete(notebook);
    for (const edit of excludeEdits(outbox, unconfirmed)) node.acknowledgeEdit(edit.id, "backend");
  }

  function syncNotebooks(): void {
    for (const notebook of node.notebooks) void syncNotebook(notebook);
  }
  setInterval(syncNotebooks, SYNC_INTERVAL_MILLIS);
  addEventListener("online", syncNotebooks);
  syncNotebooks();

  return {
    async applyEdit(notebook, edit) {
      storage.put(`outbox/${notebook}`, JSON.stringify([...loadOutbox(notebook), edit]));
      rowCache.delete(notebook);
      if (node.options.bug !== "ack_before_sync") await storage.sync();
      node.acknowledgeEdit(edit.id, "local");
      await syncNotebook(notebook);
    },
    listItems: (notebook) => getRows(notebook).keys(),
    readItem: (notebook, row) => getRows(notebook).get(row),
  };
}

export default defineEngine({
  name: "PROJECT_NAME",
  model: "rows",
  contract: {
    editKinds: [
      "insert_row",
      "update_row",
      "delete_row",
      "rewrite_value",
      "delete_absent",
      "write_edge_case",
      "write_nul",
    ],
  },
  // Try `--engine-option bug=ack_before_sync` to see a failure.
  options: { bug: "" },
  startClient,
  startBackend,
});
