/** The browser's client on the platform `node`, without deletions and wipes. */

import { ALL_FAULTS, defineEngine } from "syncsim";

import { startClient } from "../../browser/src/client";

export default defineEngine({
  name: "mixed-desktop",
  model: "rows",
  options: { defect: "" },
  contract: {
    editKinds: ["insert_row", "update_row"],
    survivedFaults: [
      ...ALL_FAULTS.filter((fault) => fault !== "wipe"),
      "background",
      "subscription",
    ],
  },
  startClient(node) {
    node.onAppStateChange = (state) => console.log(state.isBackground, state.remainingMillis);
    const queries = new Map(node.notebooks.map((notebook) => [notebook, node.findQuery(notebook)]));
    node.onQueryChange = (notebook) => {
      if (node.options.defect === "ignored_query_change") return;
      queries.set(notebook, node.findQuery(notebook));
    };
    const client = startClient(node, (notebook, columns) => {
      const query = queries.get(notebook);
      return query?.prefixes.some((prefix) => columns[query.field].startsWith(prefix)) ?? true;
    });
    return {
      ...client,
      applyEdit(notebook, edit) {
        node.assertAlways("declared_edit_kind", edit.kind !== "delete_row");
        return client.applyEdit(notebook, edit);
      },
    };
  },
});
