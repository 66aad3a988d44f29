/** A client of ../../../process/node/server.mjs. Its tabs share their state through the storage. */

import type { ClientNode, RowClient } from "syncsim";

const RETRY_DELAY_MILLISECONDS = 30_000;

interface Change {
  edit: number;
  notebook: number;
  kind: string;
  arguments: { row: number; columns?: object; column?: string; field?: string; value?: string };
}

const formatKey = (prefix: string, index: number) => prefix + String(index).padStart(10, "0");
const sleep = () => new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MILLISECONDS));

async function postUntilAnswered(path: string, body: unknown, timeout: number): Promise<unknown> {
  for (;;) {
    try {
      const response = await fetch(`http://backend:8080${path}`, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(timeout),
      });
      if (response.ok) return await response.json();
    } catch {
      // The request is repeated.
    }
    await sleep();
  }
}

export function startClient(
  node: ClientNode<"defect">,
  isSelected: (notebook: number, columns: Record<string, string>) => boolean = () => true,
): RowClient {
  const { storage } = node;
  const pendingEdits = new Set<number>();
  let requestPush = () => {};

  const listChanges = (prefix: string): Change[] =>
    storage
      .scanPrefix(prefix)
      .map(([, value]) => JSON.parse(new TextDecoder().decode(value)) as Change);

  function listUnconfirmed(): Change[] {
    const confirmedEdits = new Set(listChanges("log/").map(({ edit }) => edit));
    return listChanges("outbox/").filter(({ edit }) => !confirmedEdits.has(edit));
  }

  function readRows(notebook: number): Map<number, Record<string, string>> {
    const rows = new Map<number, Record<string, string>>();
    for (const change of [...listChanges("log/"), ...listUnconfirmed()]) {
      const { row, columns, column, field, value } = change.arguments;
      // Only a client with this defect knows the name that it has given to the column.
      const name = node.options.defect === "renamed_column" ? (field ?? column) : column;
      if (change.notebook !== notebook) continue;
      if (change.kind === "insert_row") rows.set(row, { ...columns });
      else if (change.kind === "delete_row") rows.delete(row);
      else if (name !== undefined) Object.assign(rows.get(row) ?? {}, { [name]: value });
    }
    return new Map([...rows].filter(([, columns]) => isSelected(notebook, columns)));
  }

  async function pushForever(): Promise<void> {
    for (;;) {
      const request = new Promise<void>((resolve) => (requestPush = resolve));
      const edits = [...pendingEdits];
      const changes = listUnconfirmed();
      if (changes.length > 0) await postUntilAnswered("/push", changes, 30_000);
      for (const edit of edits) {
        pendingEdits.delete(edit);
        node.acknowledgeEdit(edit, "backend");
      }
      // The timer finds the edits of a tab that has closed.
      const timer = setTimeout(requestPush, RETRY_DELAY_MILLISECONDS);
      await request;
      clearTimeout(timer);
    }
  }

  async function pullForever(): Promise<void> {
    for (;;) {
      const cursor = listChanges("log/").length;
      const changes = (await postUntilAnswered("/pull", cursor, 270_000)) as Change[];
      changes.forEach((change, index) =>
        storage.put(formatKey("log/", cursor + index), JSON.stringify(change)),
      );
    }
  }

  void pushForever();
  void pullForever();
  return {
    async applyEdit(notebook, { id, kind, ...fields }) {
      const change: Change = { edit: id, notebook, kind, arguments: fields };
      if (node.options.defect === "renamed_column") {
        const { column, ...others } = change.arguments;
        change.arguments = { ...others, field: column };
      }
      storage.put(formatKey("outbox/", listChanges("outbox/").length), JSON.stringify(change));
      pendingEdits.add(id);
      await storage.sync();
      node.acknowledgeEdit(id, "local");
      requestPush();
    },
    listItems: (notebook) => [...readRows(notebook).keys()],
    readItem(notebook, row) {
      const columns = readRows(notebook).get(row);
      return columns && { columns };
    },
  };
}
