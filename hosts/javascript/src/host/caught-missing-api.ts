/**
 * Reports each use of a missing global or member, also if the engine catches the exception.
 *
 * A lookup that finds nothing reaches the prototype, which is a proxy here. The proxy cannot tell a
 * use from feature detection, so the line of the bundle decides.
 */

import type { RealmServices } from "./active-realm.js";
import { UnsupportedError } from "./failure.js";
import { findMissingGlobal, findMissingMember, type MissingApi } from "./missing-api.js";
import type { Runtime } from "./runtime.js";
import { findCallerLine, mapStack } from "./stack.js";
import { checkGlobalAssignment } from "./undeclared-assignment.js";

const MEMBER_OWNERS = ["process", "performance", "console", "navigator", "WebAssembly"];

/** Whether a lookup throws, by its name and its line of a bundle. */
const throwingLookups = new Map<string, boolean>();

/** Returns true if `line` evaluates the identifier `name` without a `typeof` test. */
function isUnguardedIdentifier(line: string, name: string): boolean {
  const isEvaluated = new RegExp(String.raw`(?<![\w$."'])${name}\b(?!["'])`).test(line);
  return isEvaluated && !new RegExp(String.raw`typeof \(?${name}\b`).test(line);
}

/** Returns true if each access of the member `name` in `line` is called or dereferenced. */
function isUnguardedMember(line: string, name: string): boolean {
  const accesses = [...line.matchAll(new RegExp(String.raw`\.${name}\b([.([])?`, "g"))];
  return accesses.length > 0 && accesses.every(([, operator]) => operator !== undefined);
}

/** The processes that have reported a use. */
const reportingRuntimes = new WeakSet<Runtime>();

function checkLookup(
  runtime: Runtime,
  name: string,
  api: MissingApi,
  isUnguarded: typeof isUnguardedMember,
): void {
  const [bundle, line = 0] = findCallerLine(checkLookup) ?? [];
  const key = `${isUnguarded.name} ${name} ${bundle?.fileName ?? ""} ${line}`;
  const isThrowing = throwingLookups.get(key) ?? isUnguarded(bundle?.readLine(line) ?? "", name);
  throwingLookups.set(key, isThrowing);
  if (!isThrowing) return;
  reportingRuntimes.add(runtime);
  const { message } = new UnsupportedError(`\`${api.name}\``, api.advice);
  const location = mapStack(new Error().stack ?? "")[0]?.location ?? "an unknown location";
  runtime.emitEffect({ type: "report_missing_api", message: `${location}: ${message}` });
}

function watchObject(
  runtime: Runtime,
  owner: object,
  findApi: (name: string) => MissingApi | undefined,
  otherTraps: ProxyHandler<object> = {},
): void {
  const createTrap =
    (forward: typeof Reflect.has | typeof Reflect.get, isUnguarded: typeof isUnguardedMember) =>
    (prototype: object, name: string | symbol, receiver?: unknown): boolean => {
      if (typeof name === "string" && !(name in prototype) && !reportingRuntimes.has(runtime)) {
        const api = findApi(name);
        if (api) checkLookup(runtime, name, api, isUnguarded);
      }
      return forward(prototype, name, receiver) as boolean;
    };
  const handler = {
    ...otherTraps,
    has: createTrap(Reflect.has, isUnguardedIdentifier),
    get: createTrap(Reflect.get, isUnguardedMember),
  };
  Object.setPrototypeOf(owner, new Proxy(Object.getPrototypeOf(owner) as object, handler));
}

/** `owner` is the value of the global `ownerName`. */
export function watchMembers({ runtime }: RealmServices, owner: object, ownerName: string): void {
  watchObject(runtime, owner, (name) => findMissingMember(ownerName, name));
}

/** Call it after the simulated globals of a node or a worker are installed. */
export function watchMissingApis(realm: RealmServices): void {
  const { global, runtime, isBrowser } = realm;
  for (const name of MEMBER_OWNERS) {
    if (name !== "navigator" || isBrowser)
      watchMembers(realm, Reflect.get(global, name) as object, name);
  }
  const findGlobal = (name: string) =>
    isBrowser || Object.hasOwn(globalThis, name) ? findMissingGlobal(name) : undefined;
  watchObject(runtime, global, findGlobal, {
    set(prototype, name, value, receiver) {
      if (typeof name === "string" && !(name in prototype)) checkGlobalAssignment(global, name);
      return Reflect.set(prototype, name, value, receiver);
    },
  });
}
