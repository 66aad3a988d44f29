/** Ends an execution as `unsupported` when the engine uses a part of a network API that is missing. */

import type { EventEmitter } from "node:events";

import { getActiveRuntime } from "../runtime.js";

const ADVICE = "the simulated network has messages, but no sockets, TLS or HTTP server";

/** Refuses each option of `names` that `options` sets to a truthy value. */
export function refuseOptions(api: string, options: object, names: readonly string[]): void {
  const name = names.find((name) => Reflect.get(options, name));
  if (name) getActiveRuntime().rejectUnsupported(`the option \`${name}\` of ${api}`, ADVICE);
}

/** Defines methods that exist for feature detection and refuse a call. */
export function refuseMethods(api: string, target: object, names: readonly string[]): void {
  for (const name of names) {
    function trap(): never {
      return getActiveRuntime().rejectUnsupported(`\`${name}\` of ${api}`, ADVICE);
    }
    Object.defineProperty(target, name, { value: trap, writable: true, configurable: true });
  }
}

/** Defines properties that refuse a read. */
export function refuseProperties(api: string, target: object, names: readonly string[]): void {
  for (const name of names) {
    const get = () => getActiveRuntime().rejectUnsupported(`\`${name}\` of ${api}`, ADVICE);
    Object.defineProperty(target, name, { get, configurable: true });
  }
}

/** Refuses a listener for one of the events `types`, which `emitter` would never call. */
export function refuseEvents(api: string, emitter: EventEmitter, types: readonly string[]): void {
  emitter.on("newListener", (type: string) => {
    if (!types.includes(type)) return;
    getActiveRuntime().rejectUnsupported(`the event \`${type}\` of ${api}`, ADVICE);
  });
}
