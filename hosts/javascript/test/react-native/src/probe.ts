/** An engine whose first client runs the probe that the option `probe` names, and logs `done` at its end. */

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
      if (node.id === 0 && isDue) runProbe().catch(utilities.reportFatalError);
      return { applyEdit() {}, readState: () => 0 };
    },
  });
}
