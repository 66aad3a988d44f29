import { defineEngine } from "syncsim";
import { openDatabase } from "./database.js";

export default defineEngine({
  name: "cards",
  model: "custom",
  options: { variant: "control" },
  contract: {
    editKinds: ["add_card"],
    acknowledgementLevels: ["local"],
    survivedFaults: ["client_crash"],
  },
  startBackend() {},
  async startClient(node) {
    const { cards, addCard } = await openDatabase(node.options.variant);
    return {
      async applyEdit(notebook, { id }) {
        cards.push(id);
        await addCard(id);
        node.acknowledgeEdit(id, "local");
      },
      readState: () => cards.toSorted(),
    };
  },
});
