/** An engine whose first client runs the probe that the option `probe` names, and logs `done` at its end. */

import { AppState } from "react-native";
import { ALL_FAULTS, type ClientNode, defineEngine } from "syncsim";

export type Probes = Record<string, (node: ClientNode) => unknown>;

export function expectEqual(actual: unknown, expected: unknown): void {
  const [actualJson, expectedJson] = [actual, expected].map((value) => JSON.stringify(value));
  if (actualJson !== expectedJson) throw new Error(`expected ${expectedJson}, got ${actualJson}`);
}

export async function expectError(run: () => unknown, pattern: RegExp): Promise<void> {
  const message = await new Promise((resolve) => resolve(run())).then(() => "no error", String);
  if (!pattern.test(message)) throw new Error(`expected ${String(pattern)}, got ${message}`);
}

export const sleep = (millis: number): Promise<void> =>
  new Promise((resolve) => setTimeout(resolve, millis));

const initialState = AppState.currentState;

/** Logs the app's state as a module and the adapter see it at the start, and each event of that instant. */
function logLaunch(node: ClientNode): void {
  const startTime = performance.now();
  const logEvent = (name: string): void => {
    if (performance.now() === startTime) console.log(name);
  };
  console.log(`${initialState} ${node.getAppState().isBackground}`);
  AppState.addEventListener("change", (state) => logEvent(`change to ${state}`));
  node.onAppStateChange = () => logEvent("onAppStateChange");
}

export function defineProbeEngine(probes: Probes): object {
  return defineEngine({
    name: "react-native-probes",
    model: "custom",
    options: { probe: "" },
    contract: {
      editKinds: ["add"],
      acknowledgementLevels: [],
      survivedFaults: [...ALL_FAULTS, "background"],
    },
    startClient(node) {
      async function runProbe(): Promise<void> {
        // No call is delayed within a start.
        await sleep(1);
        await probes[node.options.probe](node);
        console.log("done");
      }
      const utilities = Reflect.get(globalThis, "ErrorUtils") as {
        reportFatalError: (error: unknown) => void;
      };
      // The other probes expect an empty disk.
      const isDue = node.options.probe.endsWith("_count") || node.allocateSerialNumber() === 0;
      if (node.options.probe === "launch") logLaunch(node);
      else if (node.id === 0 && isDue) runProbe().catch(utilities.reportFatalError);
      return { applyEdit() {}, readState: () => 0 };
    },
  });
}
