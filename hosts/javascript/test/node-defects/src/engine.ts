/** The client of backend.ts. It posts each ID once, and checks that the response has it. */

import { defineEngine } from "syncsim";

export default defineEngine({
  name: "node-defects",
  model: "custom",
  options: { feature: "positional_write", defect: "off" },
  contract: { editKinds: ["add"], acknowledgementLevels: ["backend"], survivedFaults: [] },
  startClient(node) {
    const ids = new Set<number>();
    async function postIds(newIds: number[]): Promise<void> {
      const response = await fetch("/ids", { method: "POST", body: JSON.stringify(newIds) });
      const text = await response.text();
      for (const [, id] of text.matchAll(/<(\d+)>/g)) ids.add(Number(id));
      for (const id of newIds) {
        node.assertAlways("the log has each appended ID", text.includes(`<${id}>`));
        node.acknowledgeEdit(id, "backend");
      }
    }
    setInterval(() => void postIds([]), 60_000);
    return {
      applyEdit(_, edit) {
        ids.add(edit.id);
        void postIds([edit.id]);
      },
      readState: () => [...ids].sort(),
    };
  },
});
