/** The only kind with tabs. */

import { ALL_FAULTS, defineEngine } from "syncsim";

import { startClient } from "./client";

export default defineEngine({
  name: "mixed-browser",
  model: "rows",
  options: { defect: "" },
  contract: { survivedFaults: [...ALL_FAULTS, "tab", "background"] },
  startClient(node) {
    document.addEventListener("visibilitychange", () => console.log(document.visibilityState));
    return startClient(node);
  },
});
