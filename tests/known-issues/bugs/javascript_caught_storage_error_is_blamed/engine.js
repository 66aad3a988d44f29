// A client that catches every storage error, and repeats its whole write a second later.
// The variant `trigger` uses `node.storage`, and `control` uses `node:fs`.
import { appendFileSync, existsSync, readFileSync } from "node:fs";
import { defineEngine } from "syncsim";

async function retryOperation(operation) {
  for (;;) {
    try {
      return await operation();
    } catch {
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
}

export default defineEngine({
  name: "cards",
  model: "custom",
  options: { variant: "trigger" },
  contract: {
    editKinds: ["add_card"],
    acknowledgementLevels: ["local"],
    survivedFaults: ["storage_error"],
  },
  startBackend() {},
  async startClient(node) {
    const usesFile = node.options.variant === "control";
    const loadText = () =>
      usesFile
        ? existsSync("cards") && readFileSync("cards", "utf8")
        : node.storage.getText("cards");
    const cards = new Set(((await retryOperation(loadText)) || "").match(/<\d+>/g));
    async function saveCards() {
      const text = [...cards].join("");
      if (usesFile) return appendFileSync("cards", text, { flush: true });
      node.storage.put("cards", text);
      await node.storage.sync();
    }
    return {
      async applyEdit(notebook, { id }) {
        cards.add(`<${id}>`);
        await retryOperation(saveCards);
        node.acknowledgeEdit(id, "local");
      },
      readState: () => [...cards].sort(),
    };
  },
});
