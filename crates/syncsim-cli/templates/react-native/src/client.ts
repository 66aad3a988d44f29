/** The app's sync engine, which knows nothing of the simulation. It shows the server's log with its own edits on top. */

import NetInfo from "@react-native-community/netinfo";
import { openDatabaseAsync, type SQLiteDatabase } from "expo-sqlite";
import { AppState } from "react-native";
import type { Row, RowEdit } from "syncsim";

import type { NotebookEdits, SyncRequest } from "./protocol";

declare const ErrorUtils: { reportFatalError(error: unknown): void };

const SYNC_INTERVAL_MILLIS = 60_000;
const SCHEMA = `
  CREATE TABLE IF NOT EXISTS log (notebook INTEGER, edit TEXT);
  CREATE TABLE IF NOT EXISTS outbox (notebook INTEGER, edit TEXT);
  CREATE TRIGGER IF NOT EXISTS confirm AFTER INSERT ON log
    BEGIN DELETE FROM outbox WHERE edit ->> 'id' = NEW.edit ->> 'id'; END`;

interface Notebook {
  log: RowEdit[];
  outbox: RowEdit[];
  /** The result of both lists, until one of them changes. */
  rows?: Map<number, Row>;
}

export interface Settings {
  notebookIds: readonly number[];
  /** With a WAL, only `FULL` makes a commit survive a power loss. */
  synchronous: "FULL" | "NORMAL";
  /** Called when the server has stored `edit`, which this device has made. */
  onConfirm(edit: RowEdit): void;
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

export class SyncClient {
  readonly #notebooks = new Map<number, Notebook>();
  #lastWrite: Promise<unknown> = Promise.resolve();
  #isConnected = false;
  #requestCount = 0;

  private constructor(
    private readonly database: SQLiteDatabase,
    private readonly settings: Settings,
  ) {}

  static async open(settings: Settings): Promise<SyncClient> {
    const database = await openDatabaseAsync("notebooks.db");
    await database.execAsync(
      `PRAGMA journal_mode = WAL; PRAGMA synchronous = ${settings.synchronous}; ${SCHEMA}`,
    );
    const client = new SyncClient(database, settings);
    for (const id of settings.notebookIds) {
      const log = await client.#readEdits("log", id);
      client.#notebooks.set(id, { log, outbox: await client.#readEdits("outbox", id) });
    }
    client.#scheduleSyncs();
    return client;
  }

  getRows(notebookId: number): Map<number, Row> {
    const notebook = this.#getNotebook(notebookId);
    return (notebook.rows ??= computeRows([...notebook.log, ...notebook.outbox]));
  }

  /** Shows `edit` at once, and resolves when it is stored. */
  async addEdit(notebookId: number, edit: RowEdit): Promise<void> {
    const notebook = this.#getNotebook(notebookId);
    notebook.outbox.push(edit);
    notebook.rows = undefined;
    await this.#appendEdits("outbox", notebookId, [edit]);
    // A request for each edit of a burst would hold a copy of the outbox for each.
    if (this.#requestCount === 0) this.#startSync();
  }

  #getNotebook(id: number): Notebook {
    return this.#notebooks.get(id) as Notebook;
  }

  async #readEdits(table: "log" | "outbox", notebookId: number): Promise<RowEdit[]> {
    const sql = `SELECT edit FROM ${table} WHERE notebook = ? ORDER BY rowid`;
    const rows = await this.database.getAllAsync<{ edit: string }>(sql, notebookId);
    return rows.map(({ edit }) => JSON.parse(edit) as RowEdit);
  }

  /** Concurrent calls of expo-sqlite run in any order, so each write waits for the previous one. */
  #appendEdits(table: "log" | "outbox", notebookId: number, edits: RowEdit[]): Promise<unknown> {
    const sql = `INSERT INTO ${table} SELECT ?, value FROM json_each(?)`;
    const json = JSON.stringify(edits.map((edit) => JSON.stringify(edit)));
    this.#lastWrite = this.#lastWrite.then(() => this.database.runAsync(sql, notebookId, json));
    return this.#lastWrite;
  }

  #scheduleSyncs(): void {
    setInterval(() => this.#startSync(), SYNC_INTERVAL_MILLIS);
    // Timers stop in the background, so leaving the foreground is the last chance to upload.
    AppState.addEventListener("change", () => this.#startSync());
    NetInfo.addEventListener(({ isConnected }) => {
      this.#isConnected = isConnected === true;
      this.#startSync();
    });
  }

  #startSync(): void {
    // After an error of the storage, the app ends and recovers at its next start.
    if (this.#isConnected)
      this.#sync().catch((error: unknown) => ErrorUtils.reportFatalError(error));
  }

  async #sync(): Promise<void> {
    const requests = [...this.#notebooks].map(([notebook, { log, outbox }]): SyncRequest => ({
      notebook,
      cursor: log.length,
      edits: outbox,
    }));
    this.#requestCount++;
    const received = await fetch("https://backend/sync", {
      method: "POST",
      body: JSON.stringify(requests),
    })
      .then((response) => response.json() as Promise<NotebookEdits[]>)
      .catch(() => []); // The next interval retries.
    this.#requestCount--;
    await Promise.all(
      received.map((response, index) => this.#receiveEdits(response, requests[index].cursor)),
    );
  }

  async #receiveEdits({ notebook: id, edits }: NotebookEdits, cursor: number): Promise<void> {
    const notebook = this.#getNotebook(id);
    // The response to a concurrent request may have had some of these.
    const added = edits.slice(notebook.log.length - cursor);
    if (added.length === 0) return;
    const addedIds = new Set(added.map((edit) => edit.id));
    for (const edit of notebook.outbox) if (addedIds.has(edit.id)) this.settings.onConfirm(edit);
    for (const edit of added) notebook.log.push(edit);
    notebook.outbox = notebook.outbox.filter((edit) => !addedIds.has(edit.id));
    notebook.rows = undefined;
    await this.#appendEdits("log", id, added);
  }
}
