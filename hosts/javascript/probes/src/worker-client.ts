/** Starts the workers of the probes, and calls the functions of worker-script.ts in them. */

import { waitForEvent } from "./probe.js";
import type { Command } from "./worker-script.js";

export const startWorker = () =>
  new Worker(new URL("worker-script.ts", import.meta.url), { type: "module", name: "probe" });

export const connectSharedWorker = (name: string) =>
  new SharedWorker(new URL("worker-script.ts", import.meta.url), { type: "module", name });

export async function receiveMessage(target: EventTarget): Promise<unknown> {
  return (await waitForEvent<MessageEvent>(target, "message")).data;
}

/** Returns the result of `command`, which comes through a port of its own. */
export function callWorker(
  worker: Worker | MessagePort,
  command: Command,
  parameter?: unknown,
): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage({ command, parameter, reply: { port: port2 } }, [port2]);
  port1.start();
  return receiveMessage(port1);
}
