/** The server, which keeps one log of edits for each notebook. Replace it with your server's entry point. */

import type { BackendNode, RowEdit } from "syncsim";

import type { NotebookEdits, SyncRequest } from "./protocol";

export function startBackend(node: BackendNode): void {
  const { storage } = node;
  const logs = new Map<number, RowEdit[]>();

  function getLog(notebook: number): RowEdit[] {
    let log = logs.get(notebook);
    if (log) return log;
    logs.set(notebook, (log = []));
    let text;
    while ((text = storage.getText(`${notebook}/${log.length}`)))
      for (const edit of JSON.parse(text) as RowEdit[]) log.push(edit);
    return log;
  }

  function exchangeEdits({ notebook, cursor, edits }: SyncRequest): NotebookEdits {
    const log = getLog(notebook);
    // A client repeats a request whose response was lost, so some edits may be known.
    const knownIds = new Set(log.slice(cursor).map((edit) => edit.id));
    const added = edits.filter((edit) => !knownIds.has(edit.id));
    if (added.length > 0) storage.put(`${notebook}/${log.length}`, JSON.stringify(added));
    for (const edit of added) log.push(edit);
    return { notebook, edits: log.slice(cursor) };
  }

  node.serveHttp(async (request) => {
    // Computed before the sync, which does not cover what other requests append in the meantime.
    const missing = ((await request.json()) as SyncRequest[]).map(exchangeEdits);
    await storage.sync();
    return Response.json(missing);
  });
}
