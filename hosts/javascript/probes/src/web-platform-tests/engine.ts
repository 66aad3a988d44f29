/** Logs the results of the test file whose index is the option `file`. */

import { defineEngine } from "syncsim";

import type { TestFile } from "./runner.js";
import { startTestFile } from "./window.js";

export default defineEngine({
  name: "web-platform-tests",
  model: "custom",
  options: { file: "0" },
  contract: { editKinds: ["touch"], acknowledgementLevels: [], survivedFaults: [] },
  startBackend: () => undefined,
  async startClient(node) {
    const file = (await (
      await fetch(`file:///files/${node.options.file}.json`)
    ).json()) as TestFile;
    setTimeout(() =>
      startTestFile(file, (result) =>
        console.log("test", encodeURIComponent(JSON.stringify(result))),
      ),
    );
    let editCount = 0;
    return {
      applyEdit() {
        editCount++;
      },
      readState: () => editCount,
    };
  },
});
