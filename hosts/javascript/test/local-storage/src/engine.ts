/** Each row is an item of `localStorage`, so a new tab has it without a read of the disk. */

import { defineEngine, type Row } from "syncsim";

export default defineEngine({
  name: "local-storage",
  model: "rows",
  contract: { editKinds: ["insert_row"], acknowledgementLevels: [], survivedFaults: ["tab"] },
  startBackend(node) {
    const items = {};
    node.serveHttp(async (request) =>
      Response.json(Object.assign(items, await request.json().catch(() => ({})))),
    );
  },
  startClient() {
    async function syncItems(): Promise<void> {
      const body = JSON.stringify(localStorage);
      Object.assign(localStorage, await (await fetch("/sync", { method: "POST", body })).json());
    }
    setInterval(() => void syncItems(), 60_000);
    return {
      applyEdit(notebook, edit) {
        if (edit.kind !== "insert_row") return;
        localStorage.setItem(`${notebook}/${edit.row}`, JSON.stringify({ columns: edit.columns }));
      },
      listItems: (notebook) =>
        Object.keys(localStorage).flatMap((key) =>
          key.startsWith(`${notebook}/`) ? Number(key.split("/")[1]) : [],
        ),
      readItem: (notebook, row) =>
        (JSON.parse(localStorage.getItem(`${notebook}/${row}`) ?? "null") as Row | null) ??
        undefined,
    };
  },
});
