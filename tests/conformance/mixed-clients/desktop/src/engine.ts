/** The browser's client on the platform `node`, without deletions and wipes. */

import { ALL_FAULTS, defineEngine } from "syncsim";

import { startClient } from "../../browser/src/client";

export default defineEngine({
  name: "mixed-desktop",
  model: "rows",
  options: { defect: "" },
  contract: {
    editKinds: ["insert_row", "update_row"],
    survivedFaults: [...ALL_FAULTS.filter((fault) => fault !== "wipe"), "background"],
  },
  startClient(node) {
    node.onAppStateChange = (state) => console.log(state.isBackground, state.remainingMillis);
    const client = startClient(node);
    return {
      ...client,
      applyEdit(notebook, edit) {
        node.assertAlways("declared_edit_kind", edit.kind !== "delete_row");
        return client.applyEdit(notebook, edit);
      },
    };
  },
});
