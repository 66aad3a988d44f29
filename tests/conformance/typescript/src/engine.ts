/** The conformance engine on the TypeScript SDK. ../../README.md describes its behavior. */

import {
  type BackendNode,
  type ClientNode,
  type Connection,
  defineEngine,
  type NotebookClient,
} from "syncsim";

type Records = Map<string, string>;

const EXTRA_NOTE = 4_000_000;

function formatRecords(records: Iterable<[string, string]>): string {
  return [...records]
    .map(([key, title]) => `${key} ${title}\n`)
    .sort()
    .join("");
}

function parseRecords(data: Uint8Array | undefined, skipCount: number): Records {
  const lines = new TextDecoder().decode(data).split("\n").slice(skipCount, -1);
  return new Map(
    lines.map((line) => [line.slice(0, line.indexOf(" ")), line.slice(line.indexOf(" ") + 1)]),
  );
}

function sendRecords(connection: Connection, records: Iterable<[string, string]>): void {
  connection.send(`${Date.now()}\n${formatRecords(records)}`);
}

function startBackend(node: BackendNode): void {
  const { files } = node;
  let records = parseRecords(files.read("records"), 0);
  files.syncBlocking();
  node.acceptConnections((connection) => {
    connection.onMessage = (payload) => {
      if (node.shouldInjectFault("drop_request")) return connection.close();
      const merged = new Map([...records, ...parseRecords(payload, 1)]);
      node.assertSometimes("new_records", merged.size > records.size);
      if (merged.size > records.size) {
        records = merged;
        files.setLength("new", 0);
        files.write("new", 0, formatRecords(records));
        files.syncBlocking();
        files.rename("new", "records");
        files.syncBlocking();
      }
      const isVisible = ([key]: [string, string]) =>
        node.members.get(parseInt(key))?.includes(Number(connection.peer));
      sendRecords(connection, [...records].filter(isVisible));
    };
  });
}

function startClient(node: ClientNode<"defect" | "waits">): NotebookClient {
  const { storage } = node;
  const { defect } = node.options;
  const readRecords = (prefix: string) =>
    storage
      .scanPrefix(prefix)
      .map(([key, title]): [string, string] => [key, new TextDecoder().decode(title)]);
  const pendingEdits = new Map<string, number>();
  let replyCount = 0;
  let state: Connection | "connecting" | "closed" = "closed";

  function receiveRecords(payload: Uint8Array): void {
    replyCount++;
    for (const [key, title] of parseRecords(payload, 1)) {
      if (!storage.get(key) && defect !== "ignore_replies") storage.put(key, title);
      const edit = pendingEdits.get(key);
      pendingEdits.delete(key);
      if (edit !== undefined && defect !== "no_ack") node.acknowledgeEdit(edit, "backend");
    }
  }

  function exchangeRecords(): void {
    if (typeof state === "object") return sendRecords(state, readRecords(""));
    if (state !== "closed" || !navigator.onLine) return;
    const connection = node.connect("backend");
    state = "connecting";
    connection.onOpen = () => sendRecords((state = connection), readRecords(""));
    connection.onMessage = receiveRecords;
    connection.onClose = () => (state = "closed");
  }

  function handleTimer(): void {
    setTimeout(handleTimer, 60_000);
    exchangeRecords();
  }
  addEventListener("online", exchangeRecords);
  addEventListener("offline", exchangeRecords);
  handleTimer();

  const shouldWait = node.options.waits === "true";
  const sleep = () => new Promise((resolve) => setTimeout(resolve, 1));
  const delayResult = <Value>(value: Value) => (shouldWait ? sleep().then(() => value) : value);

  return {
    editsMayWait: shouldWait,
    async applyEdit(notebook, edit) {
      if (shouldWait) await sleep();
      if (defect === "error" || edit.kind !== "create_note") throw new Error("injected error");
      node.assertAlways("no_defect", defect !== "assertion");
      const key = `${notebook}/${edit.note}`;
      console.log("creating %s", key);
      storage.put(key, edit.title);
      pendingEdits.set(key, edit.id);
      if (defect !== "ack_before_sync") await storage.sync();
      node.acknowledgeEdit(edit.id, "local");
    },
    listItems(notebook) {
      const notes = readRecords(`${notebook}/`).map(([key]) => Number(key.split("/")[1]));
      return delayResult(defect === "extra_note" ? [...notes, EXTRA_NOTE] : notes);
    },
    readItem(notebook, note) {
      const title = note === EXTRA_NOTE ? "extra" : storage.getText(`${notebook}/${note}`);
      if (title === undefined) return undefined;
      const suffix = defect === "unsettled" ? String(replyCount) : "";
      return delayResult({ title: title + suffix, tags: [], counter: 0, parent: null, body: "" });
    },
  };
}

export default defineEngine({
  name: "conformance",
  model: "notebook",
  options: { defect: "", waits: "" },
  contract: {
    transportMode: "unordered",
    editKinds: ["create_note"],
    sometimesAssertions: ["new_records"],
    faultPoints: ["drop_request"],
  },
  startClient,
  startBackend,
});
