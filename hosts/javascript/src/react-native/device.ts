/** The device, and the host's globals as they were before globals/install.ts replaced them. */

import type { Device } from "./device-interface.js";

declare const syncsimImports: { device: Device };

export const device: Device = syncsimImports.device;

export const hostGlobals = {
  AbortController,
  Blob,
  Buffer,
  Date,
  Event,
  EventTarget,
  TextDecoder,
  URL,
  WebAssembly,
  addEventListener: Reflect.get(globalThis, "addEventListener") as EventTarget["addEventListener"],
  crypto,
  fetch,
  process,
  queueMicrotask,
};

/** Runs `operation` as on a thread of a pool, and settles after the latency of the way back. */
export function runOnThread<Value>(api: string, operation: () => Value): Promise<Value> {
  return new Promise((resolve, reject) => {
    device.delayTask(api, () => {
      try {
        const value = operation();
        device.delayTask(api, () => resolve(value));
      } catch (thrown) {
        const error = thrown as Error;
        device.delayTask(api, () => reject(error));
      }
    });
  });
}
