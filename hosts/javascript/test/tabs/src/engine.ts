/**
 * An engine on a browser's own storage, whose tabs elect a leader that talks to the backend.
 * `sometimesAssertions` records which events of the platform have occurred.
 */

import { ALL_FAULTS, type ClientNode, defineEngine } from "syncsim";

import { createIndexedDbStore } from "./indexed-db-store.js";
import { hasNewRows, type MergeRows, type Rows } from "./store.js";

const POLL_MILLIS = 60_000;
const RETRY_MILLIS = 2000;

const sleep = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));

function createOpfsStore(node: ClientNode): MergeRows {
  const worker = new Worker(new URL("opfs-worker.ts", import.meta.url), { type: "module" });
  return (rows) =>
    new Promise((resolve, reject) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data }: MessageEvent<{ rows?: Rows; error: string }>) => {
        if (data.rows) return resolve(data.rows);
        node.assertSometimes("QuotaExceededError", data.error === "QuotaExceededError");
        reject(new Error(data.error));
      };
      worker.postMessage({ rows, defect: node.options.defect }, [port2]);
    });
}

function observePlatform(node: ClientNode): void {
  addEventListener("storage", ({ key, newValue }) =>
    node.assertSometimes("storage event", key === "writer" && newValue !== node.processName),
  );
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden) return node.assertSometimes("shown", true);
    const start = performance.now();
    setTimeout(
      () => node.assertSometimes("throttled", performance.now() % 1000 !== (start + 20_001) % 1000),
      20_001,
    );
  });
  // Only the profile's memory has the item this early, so a reload must have kept that.
  node.assertSometimes("reload", sessionStorage.getItem("started") !== null);
  sessionStorage.setItem("started", "yes");
  if (node.options.defect === "shared_worker")
    new SharedWorker(new URL("opfs-worker.ts", import.meta.url));
}

/** Each tab adds a row at the same time, and checks later that the store has it. */
async function auditStore(node: ClientNode, saveRows: MergeRows): Promise<void> {
  for (let count = 0; count < 24; count++) {
    await sleep(5000 - (Date.now() % 5000));
    const key = `audit/${crypto.randomUUID()}`;
    await saveRows({ [key]: { columns: { name: "", status: "", owner: "", comment: "" } } });
    await sleep(1000);
    node.assertAlways("the store keeps a committed row", key in (await saveRows({})));
  }
}

export default defineEngine({
  name: "tabs",
  model: "rows",
  options: { store: "indexed_db", defect: "", audit: "off" },
  contract: {
    editKinds: ["insert_row"],
    maxConvergenceTime: "4m",
    acknowledgementLevels: ["local"],
    survivedFaults: [...ALL_FAULTS, "tab", "storage_error", "eviction"],
    sometimesAssertions: [
      ...["blocked", "forced close", "QuotaExceededError", "UnknownError", "storage event"],
      ...["shown", "throttled", "reload"],
    ],
  },
  startBackend(node) {
    node.serveHttp(async (request) => {
      const rows = (await request.json()) as Rows;
      const stored = JSON.parse(node.storage.getText("rows") ?? "{}") as Rows;
      if (hasNewRows(stored, rows))
        node.storage.put("rows", JSON.stringify({ ...stored, ...rows }));
      return Response.json({ ...stored, ...rows });
    });
  },
  async startClient(node) {
    const store =
      node.options.store === "opfs" ? createOpfsStore(node) : createIndexedDbStore(node);
    const channel = new BroadcastChannel("rows");
    let shown: Rows = {};
    const showRows = (rows: Rows) => (shown = { ...shown, ...rows });
    async function saveRows(rows: Rows): Promise<Rows> {
      for (;;) {
        const stored = await store(rows).catch(() => undefined);
        if (stored) return stored;
        await sleep(RETRY_MILLIS);
      }
    }
    async function synchronize(): Promise<void> {
      const body = JSON.stringify(showRows(await saveRows({})));
      const response = await fetch("/rows", { method: "POST", body }).catch(() => undefined);
      const rows = (await response?.json().catch(() => undefined)) as Rows | undefined;
      if (rows && hasNewRows(await saveRows({}), rows)) await saveRows(rows);
      if (node.options.defect !== "omits_broadcast") channel.postMessage(showRows(rows ?? {}));
    }
    channel.onmessage = ({ data }: MessageEvent<Rows>) => {
      if (hasNewRows(shown, data)) showRows(data);
    };
    observePlatform(node);
    showRows(await saveRows({}));
    if (node.options.audit === "on") void auditStore(node, saveRows);
    void navigator.locks.request("leader", async () => {
      for (;;) await synchronize().then(() => sleep(POLL_MILLIS));
    });
    return {
      async applyEdit(notebook, edit) {
        if (edit.kind !== "insert_row") return;
        const rows = { [`${notebook}/${edit.row}`]: { columns: edit.columns } };
        showRows(rows);
        await saveRows(rows);
        node.acknowledgeEdit(edit.id, "local");
        channel.postMessage(rows);
        try {
          localStorage.setItem("writer", node.processName);
        } catch {
          // The storage cannot be opened during a read error.
        }
      },
      listItems: (notebook) =>
        Object.keys(shown).flatMap((key) =>
          key.startsWith(`${notebook}/`) ? Number(key.split("/")[1]) : [],
        ),
      readItem: (notebook, row) => shown[`${notebook}/${row}`],
    };
  },
});
