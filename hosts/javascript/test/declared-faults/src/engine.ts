/**
 * An engine under access changes, restores of the backend and the responses of a proxy. Rows are only
 * inserted, and each request and response has all rows of one notebook.
 */

import { type BackendNode, type ClientNode, defineEngine, type Row, type RowClient } from "syncsim";

import { WebSocket, WebSocketServer } from "ws";

type Options = "transport" | "method" | "defect";
type Rows = [number, Row][];

interface SyncRequest {
  client: number;
  notebook: number;
  rows: Rows;
}

const POLL_INTERVAL_MILLIS = 20_000;

const decodeJson = (payload: Uint8Array): unknown => JSON.parse(new TextDecoder().decode(payload));

function startBackend(node: BackendNode<Options>): void {
  node.assertSometimes("restored", node.restoreCount > 0);
  node.onAccessChange = () => node.assertSometimes("backend told", true);
  const mergeRows = ({ client, notebook, rows }: SyncRequest): string => {
    const stored = node.storage.getText(String(notebook)) ?? "[]";
    if (!node.members.get(notebook)?.includes(client)) return "[]";
    const merged = JSON.stringify([...new Map([...(JSON.parse(stored) as Rows), ...rows])]);
    if (merged !== stored) node.storage.put(String(notebook), merged);
    return merged;
  };
  if (node.options.transport === "http") {
    node.serveHttp(async (request) => {
      const body = new URL(request.url).searchParams.get("body") ?? (await request.text());
      return new Response(mergeRows(JSON.parse(body) as SyncRequest));
    });
  } else if (node.options.transport === "websocket") {
    new WebSocketServer({ port: 80 }).on("connection", (socket) => {
      socket.on("error", () => socket.terminate());
      socket.on("message", (payload: Buffer) =>
        socket.send(mergeRows(decodeJson(payload) as SyncRequest)),
      );
    });
  } else {
    node.acceptConnections((connection) => {
      connection.onMessage = (payload) =>
        connection.send(mergeRows(decodeJson(payload) as SyncRequest));
    });
  }
}

/** Resolves to the backend's rows, or to the status of an error response. */
async function sendRequest(node: ClientNode<Options>, body: string): Promise<Rows | number> {
  if (node.options.transport === "http") {
    const response = await (node.options.method === "GET"
      ? fetch(`https://backend/sync?body=${encodeURIComponent(body)}`)
      : fetch("https://backend/sync", { method: "POST", body }));
    if (response.headers.has("age")) node.assertSometimes("cached", true);
    const isPage = response.headers.get("content-type") === "text/html";
    return response.ok && !isPage ? ((await response.json()) as Rows) : response.status;
  }
  if (node.options.transport === "websocket") {
    return new Promise((resolve, reject) => {
      const socket = new WebSocket("ws://backend/");
      socket.on("open", () => socket.send(body));
      socket.on("error", reject);
      socket.on("unexpected-response", (_, response) => {
        resolve(response.statusCode ?? 0);
        socket.terminate();
      });
      socket.on("message", (payload: Buffer) => {
        resolve(decodeJson(payload) as Rows);
        socket.close();
      });
    });
  }
  return new Promise((resolve, reject) => {
    const connection = node.connect("backend");
    connection.onOpen = () => connection.send(body);
    connection.onErrorResponse = resolve;
    connection.onClose = (reason) => reject(new Error(reason));
    connection.onMessage = (payload) => {
      const isPage = new TextDecoder().decode(payload).startsWith("<html>");
      resolve(isPage ? 200 : (decodeJson(payload) as Rows));
      connection.close();
    };
  });
}

function startClient(node: ClientNode<Options>): RowClient {
  const notebooks = new Map(node.notebooks.map((id) => [id, new Map<number, Row>()]));
  const restrictions = node.listReadOnlyMembers().filter(([client]) => client === node.id);
  if (restrictions.length > 0) node.assertSometimes("read-only", true);
  node.reportSyncStatus("syncing");

  async function syncNotebook(notebook: number, rows: Map<number, Row>): Promise<void> {
    const body = JSON.stringify({ client: node.id, notebook, rows: [...rows] });
    const response = await sendRequest(node, body).catch((): Rows => []);
    if (typeof response === "number") node.assertSometimes(`status ${response}`, true);
    else for (const [id, row] of response) rows.set(id, row);
    if (node.options.defect !== "stays_syncing") node.reportSyncStatus("synced");
  }

  setInterval(() => {
    for (const [notebook, rows] of notebooks) void syncNotebook(notebook, rows);
  }, POLL_INTERVAL_MILLIS);

  return {
    applyEdit(notebook, edit) {
      const isReadOnly = restrictions.some((restriction) => restriction[1] === notebook);
      node.assertAlways("a read-only member makes no edit", !isReadOnly);
      if (edit.kind === "insert_row")
        notebooks.get(notebook)?.set(edit.row, { columns: edit.columns });
    },
    changeAccess({ notebook, isMember }) {
      if (!isMember) notebooks.delete(notebook);
      else if (node.options.defect !== "ignores_grants") notebooks.set(notebook, new Map());
    },
    listItems: (notebook) => notebooks.get(notebook)?.keys() ?? [],
    readItem: (notebook, row) => notebooks.get(notebook)?.get(row),
  };
}

export default defineEngine({
  name: "declared-faults",
  model: "rows",
  contract: {
    editKinds: ["insert_row"],
    acknowledgementLevels: [],
    survivedFaults: [
      "offline",
      "grant",
      "revoke",
      "backend_restore",
      "error_response",
      "permanent_error",
      "stale_response",
      "altered_response",
      "read_only_member",
      "bandwidth_limit",
    ],
    restorePolicy: "reupload",
    isolatesNotebooks: true,
    maxConvergenceTime: "2m",
  },
  options: { transport: "http", method: "POST", defect: "" },
  startClient,
  startBackend,
});
