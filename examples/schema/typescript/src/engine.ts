/** A task list with its own schema. docs/reference/schemas.md describes it. */

import {
  type BackendNode,
  type ClientNode,
  type Connection,
  defineEngine,
  type SchemaClient,
  type SimulatedNode,
} from "syncsim";

import {
  createOperation,
  type Operation,
  type Operations,
  replayOperations,
} from "./operations.js";

const POLL_INTERVAL_MILLIS = 20_000;

const parseJson = (bytes: Uint8Array): unknown => JSON.parse(new TextDecoder().decode(bytes));

/** A set of operations in a node's key-value store. */
function openStore({ storage }: SimulatedNode) {
  const entries = storage
    .scanPrefix("")
    .map(([key, bytes]) => [key, parseJson(bytes) as Operation]);
  const operations = Object.fromEntries(entries) as Operations;
  storage.syncBlocking();
  function storeOperations(received: Operations): void {
    const newEntries = Object.entries(received).filter(([key]) => !(key in operations));
    if (newEntries.length === 0) return;
    Object.assign(operations, received);
    storage.writeBatch(newEntries.map(([key, operation]) => [key, JSON.stringify(operation)]));
    storage.syncBlocking();
  }
  return { operations, storeOperations };
}

function startBackend(node: BackendNode): void {
  const { operations, storeOperations } = openStore(node);
  node.exposeState(() => Object.values(operations).map((operation) => operation.id));
  node.acceptConnections((connection) => {
    connection.onMessage = (payload) => {
      storeOperations(parseJson(payload) as Operations);
      const isVisible = ([key]: [string, Operation]) =>
        node.members.get(parseInt(key))?.includes(Number(connection.peer));
      connection.send(
        JSON.stringify(Object.fromEntries(Object.entries(operations).filter(isVisible))),
      );
    };
  });
}

function startClient(node: ClientNode<"bug">): SchemaClient {
  const { operations, storeOperations } = openStore(node);
  const pendingEdits = new Map<string, number>();
  let state: Connection | "connecting" | "closed" = "closed";

  function receiveOperations(payload: Uint8Array): void {
    const received = parseJson(payload) as Operations;
    storeOperations(received);
    for (const [key, edit] of pendingEdits) {
      if (key in received && pendingEdits.delete(key)) node.acknowledgeEdit(edit, "backend");
    }
  }

  function exchangeOperations(): void {
    if (typeof state === "object") return state.send(JSON.stringify(operations));
    if (state === "connecting") return;
    const connection = node.connect("backend");
    state = "connecting";
    connection.onOpen = () => (state = connection).send(JSON.stringify(operations));
    connection.onMessage = receiveOperations;
    connection.onClose = () => (state = "closed");
  }
  setInterval(exchangeOperations, POLL_INTERVAL_MILLIS);
  exchangeOperations();

  return {
    applyEdit(notebook, edit) {
      const timestamps = Object.keys(operations).map((key) => Number(key.split("/")[1]));
      const timestamp = String(1 + Math.max(0, ...timestamps)).padStart(9, "0");
      const key = `${notebook}/${timestamp}/${edit.id}`;
      const item = replayOperations(operations, notebook).get(edit.item);
      storeOperations({ [key]: createOperation(edit, item) });
      pendingEdits.set(key, edit.id);
      node.acknowledgeEdit(
        edit.id,
        node.options.bug === "early_acknowledgement" ? "backend" : "local",
      );
      exchangeOperations();
    },
    listItems: (notebook) => replayOperations(operations, notebook).keys(),
    readItem: (notebook, item) => replayOperations(operations, notebook).get(item),
  };
}

export default defineEngine({
  name: "tasks",
  model: "schema",
  schema: {
    collections: {
      project: { fields: { name: "register" } },
      task: {
        fields: {
          title: "register",
          labels: "set",
          votes: "counter",
          steps: { type: "list", elements: "register" },
          project: { type: "reference", collection: "project" },
        },
      },
    },
  },
  options: { bug: "" },
  contract: { transportMode: "unordered", optionalEditKinds: ["recreate_item"] },
  invariants: {
    acknowledged_edits_are_stored({ backend, edits }) {
      const isLost = (id: number) => Array.isArray(backend) && !backend.includes(id);
      const edit = edits.find(
        ({ id, acknowledgement }) => acknowledgement === "backend" && isLost(id),
      );
      return edit && `the backend lacks edit ${edit.id}`;
    },
  },
  startClient,
  startBackend,
});
