/** Stand-ins for what a phone has and the simulation lacks. Importing one is harmless, and using one is `unsupported`. */

import { device } from "./device.js";

const DEFAULT_ADVICE = "keep it out of the adapter's imports, or replace it with `syncsim.alias`";
/** Bundlers, promises and `extends` read these from any value. */
const PROBED_KEYS = new Set(["__esModule", "then", "prototype"]);

const isProbedKey = (key: string | symbol): boolean =>
  typeof key === "symbol" || PROBED_KEYS.has(key);

export function createTrap(name: string, advice = DEFAULT_ADVICE): object {
  const rejectUse = (api: string): never => device.rejectUnsupported(`\`${api}\``, advice);
  return new Proxy(function () {}, {
    apply: () => rejectUse(name),
    construct: () => rejectUse(name),
    get: (target, key): unknown =>
      isProbedKey(key) ? Reflect.get(target, key) : rejectUse(`${name}.${String(key)}`),
  });
}

/** Makes each member that `members` lacks a trap. An import of a CommonJS module keeps its prototype. */
export function addTraps<Members extends object>(
  ownerName: string,
  members: Members,
  advice?: string,
): Members {
  const prototype = new Proxy(
    {},
    {
      get: (target, key, receiver): unknown =>
        key in target || isProbedKey(key)
          ? Reflect.get(target, key, receiver)
          : createTrap(`${ownerName}.${String(key)}`, advice),
    },
  );
  return Object.setPrototypeOf(members, prototype) as Members;
}
