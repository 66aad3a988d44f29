/**
 * Logs the result of each probe in the simulation. crates/syncsim-cli/tests/conformance compares
 * the log with the output of real.ts.
 */

import { defineEngine } from "syncsim";

import { type Probes, runProbes } from "./probe.js";

/** The lines of `listMemberLines` depend on the version of Node, so they are only logged. */
export const defineProbeEngine = (probes: Probes, listMemberLines?: () => Promise<string[]>) =>
  defineEngine({
    name: "sdk-probes",
    model: "custom",
    contract: { editKinds: ["touch"], acknowledgementLevels: [], survivedFaults: [] },
    startClient(node) {
      async function logResults(): Promise<void> {
        const lines = await runProbes(probes, "backend");
        for (const line of lines) console.log(line);
        // The results become part of the trace hash.
        node.storage.put("results", lines.join());
        for (const line of (await listMemberLines?.()) ?? []) console.log(line);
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
