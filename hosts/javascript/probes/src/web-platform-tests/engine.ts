/** Logs the results of the test file whose index is the option `file`. */

import { defineEngine } from "syncsim";

import type { TestFile } from "./runner.js";
import { startTestFile } from "./window.js";

export default defineEngine({
  name: "web-platform-tests",
  model: "custom",
  options: { file: "0" },
  contract: { editKinds: ["touch"], acknowledgementLevels: [], survivedFaults: [] },
  // The page is at the root, so a test's `../resources/NAME` is `/resources/NAME`.
  startBackend: (node) =>
    node.serveHttp(({ url }) =>
      fetch(`file:///files${new URL(url).pathname}`).catch(
        () => new Response(null, { status: 404 }),
      ),
    ),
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
