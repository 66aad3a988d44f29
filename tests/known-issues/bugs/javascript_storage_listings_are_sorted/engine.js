// An append-only list of lines. A client sends its own log, and the backend appends the lines that it lacks, in that order.
import { defineEngine } from "syncsim";
import { appendOperation, loadLog } from "./log.js";

export default defineEngine({
  name: "lines",
  model: "custom",
  options: { variant: "control" },
  contract: {
    editKinds: ["append_line"],
    acknowledgementLevels: [],
    survivedFaults: ["offline", "client_crash", "torn_write"],
  },
  startBackend(node) {
    const lines = new Set(JSON.parse(node.storage.getText("lines") ?? "[]"));
    node.serveHttp(async (request) => {
      const received = await request.json();
      if (received.some((line) => !lines.has(line))) {
        for (const line of received) lines.add(line);
        node.storage.put("lines", JSON.stringify([...lines]));
        node.storage.syncBlocking();
      }
      return Response.json([...lines]);
    });
  },
  async startClient(node) {
    const { variant } = node.options;
    const ownLines = await loadLog(variant);
    let confirmedLines = [];
    async function syncLines() {
      confirmedLines = await fetch("/sync", { method: "POST", body: JSON.stringify(ownLines) })
        .then((response) => response.json())
        .catch(() => confirmedLines);
    }
    setInterval(syncLines, 30_000);
    void syncLines();
    return {
      applyEdit() {
        const index = node.allocateSerialNumber();
        ownLines.push(`${node.id} ${index}`);
        return appendOperation(variant, index, ownLines.at(-1));
      },
      readState: () => [...new Set([...confirmedLines, ...ownLines])],
    };
  },
  checkState(lines) {
    const lastIndexes = new Map();
    for (const [client, index] of lines.map((line) => line.split(" ").map(Number))) {
      if (index < lastIndexes.get(client))
        return {
          kind: "misordered_line",
          message: `line ${index} of client ${client} is too late`,
        };
      lastIndexes.set(client, index);
    }
  },
});
