/** Has two services and a previous version, logs its starts and connections, and rejects edits. */

import { defineEngine } from "syncsim";

export default defineEngine({
  name: "deployment",
  model: "rows",
  contract: {
    rejectsEdits: true,
    survivedFaults: ["client_crash", "backend_crash", "upgrade"],
    services: [{ name: "api" }, { name: "database" }],
    previousVersions: [{}],
  },
  startClient(node) {
    console.log(`client has age ${node.versionAge}`);
    node.connect("backend", "database");
    return {
      applyEdit: (_notebook, edit) => node.rejectEdit(edit.id),
      listItems: () => [],
      readItem: () => undefined,
    };
  },
  startBackend(node) {
    console.log(`${node.processName} has age ${node.versionAge}`);
    node.acceptConnections(() => console.log(`${node.processName} accepted`));
  },
});
