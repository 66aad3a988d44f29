/** A browser client of backend.ts. It polls with `fetch`, and each `defect` adds endless activity. */

import { ALL_FAULTS, type ClientNode, defineEngine } from "syncsim";

const POLL_INTERVAL_MILLIS = 60_000;
const API_URL = "https://api.example.test/";

function echoForever(scheduleEcho: (send: () => void) => unknown): void {
  const socket = new WebSocket(API_URL);
  socket.onopen = socket.onmessage = () => scheduleEcho(() => socket.send("echo"));
}

async function requestForever(): Promise<void> {
  for (;;) await (await fetch(API_URL, { method: "POST", body: "[]" })).text();
}

function reconnectAtOnce(): void {
  new WebSocket(API_URL).onclose = () => setTimeout(reconnectAtOnce, 5);
}

/** Each starts at a client's first edit. */
const ACTIVITIES: Partial<Record<string, () => unknown>> = {
  socket_echo: () => echoForever((send) => send()),
  timed_echo: () => echoForever((send) => setTimeout(send, 20)),
  request_loop: requestForever,
  reconnect_loop: reconnectAtOnce,
  socket_leak: () => setInterval(() => new WebSocket(API_URL), 20_000),
};

function startClient(node: ClientNode<"defect">) {
  node.assertAlways("the client is a browser", !("node" in process.versions));
  const listCards = (prefix: string) => node.storage.scanPrefix(prefix).map(([card]) => card);
  /** The cards that the backend has not confirmed, with their edits. Only these are sent. */
  const outbox = new Map<string, number>();
  let startActivity = ACTIVITIES[node.options.defect];

  async function syncCards(): Promise<void> {
    const response = await fetch(API_URL, {
      method: "POST",
      body: JSON.stringify([...outbox.keys()]),
    });
    for (const card of (await response.json()) as string[]) {
      if (!node.storage.get(card)) node.storage.put(card, "");
      const edit = outbox.get(card);
      if (edit !== undefined) node.acknowledgeEdit(edit, "backend");
      outbox.delete(card);
    }
  }
  const startSync = () => void syncCards().catch(() => undefined);
  setInterval(startSync, POLL_INTERVAL_MILLIS);
  startSync();
  return {
    applyEdit(notebook: number, edit: { id: number }): void {
      const card = `${notebook}/card ${edit.id};`;
      node.recordEdit(edit.id, card);
      outbox.set(card, edit.id);
      startSync();
      startActivity?.();
      startActivity = undefined;
    },
    readState: (notebook: number) =>
      [
        ...new Set([
          ...listCards(`${notebook}/`),
          ...[...outbox.keys()].filter((card) => card.startsWith(`${notebook}/`)),
        ]),
      ].sort(),
  };
}

export default defineEngine({
  name: "node-server",
  model: "custom",
  options: { defect: "" },
  contract: {
    editKinds: ["add_card"],
    acknowledgementLevels: ["backend"],
    services: [{ name: "api" }, { name: "store" }],
    survivedFaults: [
      ...ALL_FAULTS,
      "error_response",
      "service_crash",
      "storage_error",
      "eviction",
      "tab",
    ],
    exitsOnStorageError: true,
    maxConvergenceTime: "5m",
  },
  startClient,
  checkDurability(cards: string[], edits) {
    const lost = edits.find(
      (edit) => edit.requirement === "required" && !cards.includes(edit.data as string),
    );
    return lost && { kind: "missing_card", message: `card ${lost.id} is absent`, edit: lost.id };
  },
});
