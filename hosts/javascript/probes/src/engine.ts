/**
 * Logs the result of each probe in the simulation. crates/syncsim-cli/tests/conformance compares
 * the log with the output of real.ts.
 */

import { defineEngine } from "syncsim";

import { PROBES } from "./all.js";
import { runProbes } from "./probe.js";
import { handleRequest, startWebSocketServers } from "./servers.js";

export default defineEngine({
  name: "sdk-probes",
  model: "custom",
  contract: { editKinds: ["touch"], acknowledgementLevels: [], survivedFaults: [] },
  startBackend(node) {
    node.serveHttp(handleRequest);
    startWebSocketServers({ port: 443 });
  },
  startClient(node) {
    async function logResults(): Promise<void> {
      const lines = await runProbes(PROBES, () => "backend");
      for (const line of lines) console.log(line);
      // The results become part of the trace hash.
      node.storage.put("results", lines.join());
    }
    if (node.id === 0) void logResults();
    let isTouched = false;
    return {
      applyEdit() {
        isTouched = true;
        setTimeout(() => (isTouched = false), 1000);
      },
      readState: () => ({ isTouched }),
    };
  },
});
