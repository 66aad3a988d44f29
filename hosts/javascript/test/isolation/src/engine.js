// Each client writes the signals in turn, and logs whether it has seen another's or lost its own.

import { markReachableObjects } from "./reachable-objects.js";
import { IRREVERSIBLE_SIGNALS, REVERSIBLE_SIGNALS } from "./signals.js";

const TURN_MILLIS = 1000;
const MAX_CLIENT_COUNT = 8;

/** Allocates enough for a few collections, which move the objects and protect their pages. */
function allocateGarbage() {
  let arrays = [];
  for (let count = 0; count < 8000; count++) arrays = [new Array(1000).fill(count), arrays[0]];
  return arrays;
}

function writeSignals(signals) {
  for (const [name, [read]] of signals) if (read()) console.log(`leaked ${name}`);
  allocateGarbage();
  for (const [, [, write]] of signals) write();
}

function readSignals(signals) {
  for (const [name, [read]] of signals) if (!read()) console.log(`lost ${name}`);
  console.log(`checked ${signals.length}`);
}

async function checkReachableObjects(node) {
  const { foreignPaths, objectCount } = await markReachableObjects(node);
  for (const path of foreignPaths) console.log(`leaked ${path}`);
  console.log(`checked ${objectCount}`);
}

export default {
  name: "isolation",
  model: "custom",
  options: { signal: "reversible", time: "later" },
  contract: { editKinds: ["add"], acknowledgementLevels: [], survivedFaults: [] },
  startBackend() {},
  startClient(node) {
    const { signal, time } = node.options;
    const runInTurn = (callback) =>
      time === "start" ? callback() : setTimeout(callback, (1 + node.id) * TURN_MILLIS);
    if (signal === "reachable_objects") {
      runInTurn(() => checkReachableObjects(node));
    } else {
      const signals = Object.entries(
        signal === "reversible" ? REVERSIBLE_SIGNALS : { [signal]: IRREVERSIBLE_SIGNALS[signal] },
      );
      runInTurn(() => writeSignals(signals));
      setTimeout(() => readSignals(signals), (2 + MAX_CLIENT_COUNT) * TURN_MILLIS);
    }
    return { applyEdit() {}, readState: () => 0 };
  },
};
