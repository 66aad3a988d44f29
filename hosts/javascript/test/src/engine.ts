/**
 * An engine that tests the SDK from the inside. crates/syncsim-cli/tests/conformance/typescript.rs
 * executes it.
 *
 * Without options, client 0 runs every test of `TESTS` and reports each as a "sometimes" assertion.
 * With `misuse=NAME` or `backend_misuse=NAME`, it or the backend runs that entry of `MISUSES`.
 */

import { defineEngine } from "syncsim";

import { startBackend } from "./backend.js";
import { LOCK_TESTS } from "./locks.js";
import { MISUSES } from "./misuses.js";
import { NETWORK_TESTS } from "./network.js";
import { NODE_VERSION_TESTS } from "./node-versions.js";
import { PLATFORM_TESTS } from "./platform.js";
import { SERVE_HTTP_TESTS } from "./serve-http.js";

const TESTS = {
  ...PLATFORM_TESTS,
  ...NODE_VERSION_TESTS,
  ...NETWORK_TESTS,
  ...SERVE_HTTP_TESTS,
  ...LOCK_TESTS,
};

const nestValue = (value: unknown, depth: number): unknown =>
  depth === 0 ? value : [nestValue(value, depth - 1)];

/** Counts the starts that saw this module. It must be 1 on every node. */
let startCount = 0;

export default defineEngine({
  name: "sdk-test",
  model: "custom",
  options: { misuse: "", backend_misuse: "" },
  contract: {
    editKinds: ["touch"],
    acknowledgementLevels: ["local"],
    sometimesAssertions: Object.keys(TESTS),
    survivedFaults: [],
    maxConvergenceTime: "2h",
  },
  startBackend(node) {
    startBackend(node);
    MISUSES[node.options.backend_misuse]?.();
  },
  startClient(node) {
    node.assertAlways("module state is not shared", ++startCount === 1);
    const serialNumber = node.allocateSerialNumber();
    node.assertAlways("serial numbers ascend", node.allocateSerialNumber() === serialNumber + 1);
    const { misuse } = node.options;
    async function runTests(): Promise<void> {
      if (misuse) await MISUSES[misuse]?.();
      for (const [name, runTest] of Object.entries(misuse ? {} : TESTS)) {
        await runTest(node);
        node.assertSometimes(name, true);
      }
    }
    console.log("a string that is cut inside an emoji:", "😀".slice(0, 1));
    // A client only logs an unhandled rejection, so a failed test is thrown again.
    const throwInTimer = (error: unknown) =>
      setTimeout(() => {
        throw error;
      });
    if (node.id === 0) runTests().catch(throwInTimer);
    let isTouched = false;
    return {
      applyEdit(_, edit) {
        node.acknowledgeEdit(edit.id, "local");
        isTouched = true;
        setTimeout(() => (isTouched = false), 1000);
      },
      async readState() {
        if (misuse === "remote_read") await fetch("/empty");
        if (misuse === "blocked_read") await new Promise(() => undefined);
        if (misuse === "adjacent_floats")
          return { isTouched, sum: node.id === 0 ? 103.88999999999999 : 103.89 };
        if (misuse === "deep_state") return nestValue(isTouched, 1000);
        if (misuse === "too_deep_state") return nestValue(isTouched, 1001);
        if (misuse === "map_in_state") return { cards: new Map() };
        if (misuse === "iterator_in_state")
          return { isTouched, cards: new Set([node.id]).values() };
        return misuse === "constant_state" ? { cards: [] } : { isTouched };
      },
    };
  },
});
