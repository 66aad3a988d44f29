/**
 * A small sync engine over HTTP. The backend keeps one log of edits for each notebook, and a client
 * shows that log with its own unconfirmed edits on top. Replace its parts with calls to your engine.
 */

import {
  ALL_FAULTS,
  type BackendNode,
  type ClientNode,
  defineEngine,
  type KeyValueStore,
  type Row,
  type RowClient,
  type RowEdit,
} from "syncsim";

const SYNC_INTERVAL_MILLIS = 60_000;

interface NotebookEdits {
  notebook: number;
  edits: RowEdit[];
}

interface SyncRequest extends NotebookEdits {
  /** The length of the client's copy of the log. */
  cursor: number;
}

/** An append-only list without duplicates. Each append is stored under its first edit's index. */
class EditLog {
  readonly edits: RowEdit[] = [];
  readonly ids = new Set<number>();
  readonly #storage: KeyValueStore;
  readonly #name: string;

  constructor(storage: KeyValueStore, name: string) {
    this.#storage = storage;
    this.#name = name;
    let text;
    while ((text = storage.getText(this.#getNextKey()))) this.#add(JSON.parse(text) as RowEdit[]);
  }

  append(edits: RowEdit[]): void {
    const added = this.excludeKnown(edits);
    if (added.length > 0) this.#storage.put(this.#getNextKey(), JSON.stringify(added));
    this.#add(added);
  }

  excludeKnown(edits: RowEdit[]): RowEdit[] {
    return edits.filter((edit) => !this.ids.has(edit.id));
  }

  #getNextKey(): string {
    return `${this.#name}/${this.edits.length}`;
  }

  #add(edits: RowEdit[]): void {
    // `push(...edits)` would exceed the limit of a call's arguments in a large download.
    for (const edit of edits) {
      this.edits.push(edit);
      this.ids.add(edit.id);
    }
  }
}

/** Returns a function that loads the log `name` on its first call. */
function createLogLoader(storage: KeyValueStore): (name: string) => EditLog {
  const logs = new Map<string, EditLog>();
  return (name) => {
    const log = logs.get(name) ?? new EditLog(storage, name);
    logs.set(name, log);
    return log;
  };
}

function computeRows(edits: RowEdit[]): Map<number, Row> {
  const rows = new Map<number, Row>();
  for (const edit of edits) {
    const row = rows.get(edit.row);
    if (edit.kind === "insert_row") rows.set(edit.row, { columns: { ...edit.columns } });
    else if (edit.kind === "delete_row") rows.delete(edit.row);
    else if (row) row.columns[edit.column] = edit.value;
  }
  return rows;
}

function startBackend(node: BackendNode): void {
  const getLog = createLogLoader(node.storage);
  node.serveHttp(async (request) => {
    const requests = (await request.json()) as SyncRequest[];
    // Computed before the sync, which does not cover what other requests append in the meantime.
    const missing = requests.map(({ notebook, cursor, edits }) => {
      const log = getLog(`log/${notebook}`);
      // A client repeats a request whose response was lost, so some edits may be known.
      log.append(edits);
      return { notebook, edits: log.edits.slice(cursor) };
    });
    await node.storage.sync();
    return Response.json(missing);
  });
}

function startClient(node: ClientNode<"bug">): RowClient {
  const { storage } = node;
  const getLog = createLogLoader(storage);
  const getOutbox = (notebook: number) =>
    getLog(`log/${notebook}`).excludeKnown(getLog(`own/${notebook}`).edits);
  // Without it, reading all rows would replay the log once for each.
  const rowCache = new Map<number, Map<number, Row>>();
  let isSyncing = false;

  function getRows(notebook: number): Map<number, Row> {
    let rows = rowCache.get(notebook);
    rows ??= computeRows([...getLog(`log/${notebook}`).edits, ...getOutbox(notebook)]);
    rowCache.set(notebook, rows);
    return rows;
  }

  function receiveEdits({ notebook, edits }: NotebookEdits): void {
    if (edits.length === 0) return;
    getLog(`log/${notebook}`).append(edits);
    rowCache.delete(notebook);
    const ownIds = getLog(`own/${notebook}`).ids;
    for (const edit of edits) if (ownIds.has(edit.id)) node.acknowledgeEdit(edit.id, "backend");
  }

  async function syncNotebooks(): Promise<void> {
    if (!navigator.onLine) return;
    const requests = node.notebooks.map((notebook): SyncRequest => {
      const cursor = getLog(`log/${notebook}`).edits.length;
      return { notebook, cursor, edits: getOutbox(notebook) };
    });
    isSyncing = true;
    const received = await fetch("https://backend/sync", {
      method: "POST",
      body: JSON.stringify(requests),
    })
      .then((response) => response.json() as Promise<NotebookEdits[]>)
      .catch(() => []); // The next interval retries.
    isSyncing = false;
    received.forEach(receiveEdits);
  }

  const startSync = () => void syncNotebooks();
  setInterval(startSync, SYNC_INTERVAL_MILLIS);
  addEventListener("online", startSync);
  startSync();

  return {
    async applyEdit(notebook, edit) {
      getLog(`own/${notebook}`).append([edit]);
      rowCache.delete(notebook);
      if (node.options.bug !== "ack_before_sync") await storage.sync();
      node.acknowledgeEdit(edit.id, "local");
      // A request for each edit of a burst would hold a copy of the outbox for each.
      if (!isSyncing) await syncNotebooks();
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
    // An error of the storage is not caught, so it ends the process, which then recovers.
    survivedFaults: [...ALL_FAULTS, "error_response", "storage_error"],
    exitsOnStorageError: true,
  },
  // Try `--engine-option bug=ack_before_sync` to see a failure.
  options: { bug: "" },
  startClient,
  startBackend,
});
