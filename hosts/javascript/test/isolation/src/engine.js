// Each client writes the signals in turn, and logs whether it has seen another's or lost its own.

import { checkAsyncSignals, enterBackendStore } from "./async-hooks.js";
import { checkFirstUseSignals, startHttpServer } from "./first-use.js";
import { markReachableObjects } from "./reachable-objects.js";
import { writeRandomly } from "./random-writes.js";
import { describeReflection } from "./reflection.js";
import { IRREVERSIBLE_SIGNALS, REVERSIBLE_SIGNALS } from "./signals.js";

const TURN_MILLIS = 1000;
const MAX_CLIENT_COUNT = 8;
const RANDOM_CALL_COUNT = 400;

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

function checkRandomWrites(callCount) {
  const changedIndexes = writeRandomly();
  if (changedIndexes.length > 0) console.log(`leaked ${changedIndexes}`);
  else if (callCount === RANDOM_CALL_COUNT) console.log(`checked ${callCount}`);
  else setTimeout(checkRandomWrites, 1 + Math.random() * 10, callCount + 1);
}

export default {
  name: "isolation",
  model: "custom",
  options: { signal: "reversible", time: "later" },
  contract: { editKinds: ["add"], acknowledgementLevels: [], survivedFaults: [] },
  startBackend(node) {
    if (node.options.signal === "first_use") startHttpServer();
    if (node.options.signal === "async_hooks") enterBackendStore();
  },
  startClient(node) {
    const { signal, time } = node.options;
    const runInTurn = (callback) =>
      time === "start" ? callback() : setTimeout(callback, (1 + node.id) * TURN_MILLIS);
    if (signal === "reachable_objects") {
      runInTurn(() => checkReachableObjects(node));
    } else if (signal === "first_use") {
      runInTurn(() => checkFirstUseSignals(node));
    } else if (signal === "async_hooks") {
      runInTurn(() => checkAsyncSignals(node));
    } else if (signal === "reflection") {
      runInTurn(() => describeReflection().forEach((line) => console.log(JSON.stringify(line))));
    } else if (signal === "random_writes") {
      runInTurn(() => checkRandomWrites(0));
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
