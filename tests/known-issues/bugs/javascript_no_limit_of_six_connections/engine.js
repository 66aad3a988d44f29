import { createServer } from "node:http";
import { defineEngine } from "syncsim";
import { backend, createClient, handleRequest } from "./shared.mjs";

export default defineEngine({
  name: "cards",
  model: "custom",
  options: { variant: "control" },
  contract: { editKinds: ["add_card"], acknowledgementLevels: ["backend"], survivedFaults: [] },
  startBackend({ storage }) {
    backend.cards = JSON.parse(storage.getText("cards") ?? "[]");
    backend.saveCards = () => (
      storage.put("cards", JSON.stringify(backend.cards)),
      storage.syncBlocking()
    );
    createServer(handleRequest).listen(443);
  },
  startClient(node) {
    const client = createClient(node.options.variant, node.notebooks, (id) =>
      node.acknowledgeEdit(id, "backend"),
    );
    return {
      applyEdit: (notebook, { id }) => client.addCard(notebook, id),
      readState: client.listCards,
    };
  },
  checkDurability(cards, edits) {
    const lost = edits.find(
      (edit) =>
        edit.requirement === "required" && !cards.some((card) => card.endsWith(`/${edit.id}`)),
    );
    return lost && { kind: "missing_card", message: `card ${lost.id} is absent`, edit: lost.id };
  },
});
