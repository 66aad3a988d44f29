/** Evolu for the web: SQLite in wasm on OPFS, in a worker of the tab that holds a Web Lock. */

import * as Evolu from "@evolu/common";
import { evoluWebDeps } from "@evolu/web";
import { defineEngine, excludeFaults, type FaultKind, type Row } from "syncsim";

/** Evolu rejects timestamps that are more than 5 minutes ahead, and reports that as an error. */
const FAULTS: FaultKind[] = [...excludeFaults("clock_offset", "clock_drift", "clock_jump"), "tab"];
/** The first start creates the files of the database, whose names are durable only after this time. */
const WRITEBACK_MILLIS = 40_000;
const TEXT = Evolu.nullOr(Evolu.String);
const COLUMNS = { name: TEXT, status: TEXT, owner: TEXT, comment: TEXT };
const SCHEMA = { row: { id: Evolu.id("Row"), number: Evolu.nullOr(Evolu.Number), ...COLUMNS } };

/** The members of a notebook share the secret of its owner. */
function createOwner(notebook: number): Evolu.AppOwner {
  const secret = new Uint8Array(new Float64Array(4).fill(notebook).buffer);
  return Evolu.createAppOwner(Evolu.OwnerSecret.orThrow(secret));
}

export default defineEngine({
  name: "evolu",
  model: "rows",
  options: { excluded_faults: "" },
  contract: (options) => ({
    acknowledgementLevels: ["local"],
    survivedFaults: FAULTS.filter((fault) => !options.excluded_faults.split(",").includes(fault)),
  }),
  async startClient(node) {
    const evolu = Evolu.createEvolu(evoluWebDeps)(SCHEMA, { transports: [] });
    evolu.subscribeError(() => console.error(evolu.getError()));
    const owners = new Map(node.notebooks.map((notebook) => [notebook, createOwner(notebook)]));
    const transports = [{ type: "WebSocket", url: "wss://backend" }] as const;
    for (const owner of owners.values()) evolu.useOwner({ ...owner, transports });
    const query = evolu.createQuery((database) => database.selectFrom("row").selectAll());
    evolu.subscribeQuery(query)(() => undefined);
    await evolu.loadQuery(query);
    const writeback = new Promise((resolve) => setTimeout(resolve, WRITEBACK_MILLIS));
    let rows: Evolu.QueryRows<typeof query.Row> | undefined;
    let rowsByNumber = new Map<number | null, typeof query.Row>();
    function findRow(notebook: number, number: number | null) {
      if (rows !== evolu.getQueryRows(query)) {
        rows = evolu.getQueryRows(query);
        rowsByNumber = new Map(rows.map((row) => [row.number, row]));
      }
      const row = number === null ? undefined : rowsByNumber.get(number);
      return row?.ownerId === owners.get(notebook)?.id && !row?.isDeleted ? row : undefined;
    }
    return {
      applyEdit(notebook, edit) {
        const id = Evolu.createIdFromString<"Row">(String(edit.row));
        const onComplete = () => void writeback.then(() => node.acknowledgeEdit(edit.id, "local"));
        const options = { ownerId: owners.get(notebook)?.id, onComplete };
        if (edit.kind === "insert_row") {
          evolu.upsert("row", { id, number: edit.row, ...edit.columns }, options);
        } else if (edit.kind === "update_row") {
          evolu.update("row", { id, [edit.column]: edit.value }, options);
        } else evolu.update("row", { id, isDeleted: Evolu.sqliteTrue }, options);
      },
      listItems: (notebook) =>
        evolu.getQueryRows(query).flatMap(({ number }) => findRow(notebook, number)?.number ?? []),
      readItem(notebook, number) {
        const row = findRow(notebook, number);
        if (!row) return undefined;
        const names = Object.keys(COLUMNS) as (keyof typeof COLUMNS)[];
        return { columns: Object.fromEntries(names.map((name) => [name, row[name] ?? ""])) } as Row;
      },
    };
  },
});
