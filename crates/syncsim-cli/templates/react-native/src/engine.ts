/** The adapter, which passes edits to the app's sync engine and reads its state. */

import { ALL_FAULTS, defineEngine } from "syncsim";

import { SyncClient } from "./client";

export default defineEngine({
  name: "PROJECT_NAME",
  model: "rows",
  contract: {
    editKinds: [
      "insert_row",
      "update_row",
      "delete_row",
      "rewrite_value",
      "delete_absent",
      "write_edge_case",
      "write_nul",
    ],
    survivedFaults: [...ALL_FAULTS, "background", "error_response", "storage_error"],
    exitsOnStorageError: true,
  },
  // `--engine-option bug=synchronous_normal` and `bug=ack_before_commit` each lose data.
  options: { bug: "" },

  async startClient(node) {
    const { bug } = node.options;
    const client = await SyncClient.open({
      notebookIds: node.notebooks,
      synchronous: bug === "synchronous_normal" ? "NORMAL" : "FULL",
      onConfirm: (edit) => node.acknowledgeEdit(edit.id, "backend"),
    });
    return {
      async applyEdit(notebook, edit) {
        if (bug === "ack_before_commit") node.acknowledgeEdit(edit.id, "local");
        await client.addEdit(notebook, edit);
        node.acknowledgeEdit(edit.id, "local");
      },
      listItems: (notebook) => client.getRows(notebook).keys(),
      readItem: (notebook, row) => client.getRows(notebook).get(row),
    };
  },
});
