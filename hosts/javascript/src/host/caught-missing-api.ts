/**
 * Reports each use of a missing global or member, also if the engine catches the exception. That of one which
 * every version of the real platform has ends the execution. Common libraries try others, such as `process.binding`,
 * so those only affect a failure.
 *
 * A lookup that finds nothing reaches the prototype, which is a proxy here. The proxy cannot tell a
 * use from feature detection, so the line of the bundle decides.
 */

import type { RealmServices } from "./active-realm.js";
import { checkGlobalRead, getScope } from "./checked-globals.js";
import { createAssignmentTrap } from "./evaluated-assignments.js";
import {
  findMissingGlobal,
  findMissingMember,
  findPortableGlobal,
  findPortableMember,
  isMissingGlobal,
  type MissingApi,
} from "./missing-api.js";
import type { Runtime } from "./runtime.js";
import { inheritFromProxy } from "./sharing/forwarded-globals.js";
import { findCallerLine } from "./stack.js";

const MEMBER_OWNERS = ["process", "performance", "console", "navigator", "WebAssembly"];

/** Whether a lookup throws, by its name and its line of a bundle. */
const throwingLookups = new Map<string, boolean>();

/** Returns true if `line` evaluates the identifier `name` and has no test that also looks it up. */
function isUnguardedIdentifier(line: string, name: string): boolean {
  const code = line.replace(/\/\*.*?(\*\/|$)/g, "");
  const isEvaluated = new RegExp(String.raw`(?<![\w$."'])${name}\b(?!["'])`).test(code);
  const test = String.raw`typeof \(?${name}\b|("${name}"|[^"]) in [\w$(]|Reflect\.has\(`;
  return isEvaluated && !new RegExp(test).test(line);
}

/** Returns true if each access in `line` that may be to the member `name` is called or dereferenced. */
function isUnguardedMember(line: string, name: string): boolean {
  const access = String.raw`(?:\.${name}\b|\b(?:window|self|global|globalThis)\[[\w$.]+\])([.([])?`;
  const accesses = [...line.matchAll(new RegExp(access, "g"))];
  return accesses.length > 0 && accesses.every(([, operator]) => operator !== undefined);
}

/** The processes that have reported a use. */
const reportingRuntimes = new WeakSet<Runtime>();

/** Returns true if the running lookup of `name` makes its caller throw. */
function isThrowingLookup(name: string, isUnguarded: typeof isUnguardedMember): boolean {
  const [bundle, line = 0] = findCallerLine(isThrowingLookup) ?? [];
  const key = `${isUnguarded.name} ${name} ${bundle?.fileName ?? ""} ${line}`;
  const isThrowing = throwingLookups.get(key) ?? isUnguarded(bundle?.readLine(line) ?? "", name);
  throwingLookups.set(key, isThrowing);
  return isThrowing;
}

/**
 * Returns true if the engine calls or dereferences the result of the running lookup of the member `name`. V8 gives
 * the column of the name, or that of the statement if the lookup is its first operation.
 */
function isDereferencingLookup(name: string): boolean {
  const [bundle, line = 0, column = 1] = findCallerLine(isDereferencingLookup) ?? [];
  const text = bundle?.readLine(line) ?? "";
  const start = String.raw`(?:(?:return|await|if|void) \(?)*(?:[\w$]+\.)?`;
  const importedCall = String.raw`(?<=\(0, [\w$]+\.)${name}\)\(`;
  const pattern = new RegExp(String.raw`${start}${name}[.([]|${importedCall}`, "y");
  pattern.lastIndex = column - 1;
  return pattern.test(text);
}

/** Returns the traps for a prototype. `isFatal` tells for which APIs a use as a member ends the execution. */
function createLookupTraps(
  runtime: Runtime,
  findApi: (name: string) => MissingApi | undefined,
  isFatal: (name: string) => boolean = () => false,
): Required<Pick<ProxyHandler<object>, "has" | "get">> {
  function checkLookup(name: string, isUnguarded: typeof isUnguardedMember): void {
    const api = (isFatal(name) || !reportingRuntimes.has(runtime)) && findApi(name);
    if (!api || !isThrowingLookup(name, isUnguarded)) return;
    if (isFatal(name)) runtime.rejectUnsupported(`\`${api.name}\``, api.advice);
    reportingRuntimes.add(runtime);
    runtime.reportMissingApi(`\`${api.name}\``, api.advice);
  }
  return {
    has(prototype, name) {
      // The bundler has added an exact check to each read of a fatal name as a variable.
      if (typeof name === "string" && !(name in prototype) && !isFatal(name))
        checkLookup(name, isUnguardedIdentifier);
      return name in prototype;
    },
    get(prototype, name, receiver): unknown {
      if (typeof name === "string" && !(name in prototype)) checkLookup(name, isUnguardedMember);
      return Reflect.get(prototype, name, receiver);
    },
  };
}

/** The simulated owners of each realm, by the name of their global. */
const watchedOwners = new WeakMap<RealmServices, Map<string, object>>();

/** Finds the API if a use of the missing member `name` of the global `ownerName` ends the execution. */
function findFatalMember(
  realm: RealmServices,
  ownerName: string,
  name: string,
): MissingApi | undefined {
  // In a bundle for the browser, `process` is what bundlers provide.
  if (ownerName === "process" && realm.bundle.platform !== "node") return undefined;
  return findPortableMember(ownerName, name, getScope(realm));
}

/**
 * Call it before an operation that throws if `value` is undefined. Each of `members` is an `owner.member` from which
 * the value may come. See bundler/member-aliases.js.
 */
export function checkAliasUse(realm: RealmServices, value: unknown, members: string[]): void {
  if (value !== undefined) return;
  for (const member of members) {
    const [ownerName = "", name = ""] = member.split(".");
    if (ownerName === "globalThis") checkGlobalRead(realm, name);
    const owner = watchedOwners.get(realm)?.get(ownerName);
    const api = owner && !Object.hasOwn(owner, name) && findFatalMember(realm, ownerName, name);
    if (api) realm.runtime.rejectUnsupported(`\`${api.name}\``, api.advice);
  }
}

/** `owner` is the value of the global `ownerName`. */
export function watchMembers(realm: RealmServices, owner: object, ownerName: string): void {
  const owners = watchedOwners.get(realm) ?? new Map<string, object>();
  watchedOwners.set(realm, owners.set(ownerName, owner));
  const traps = createLookupTraps(realm.runtime, (name) => findMissingMember(ownerName, name));
  function getMember(prototype: object, name: string | symbol, receiver: unknown): unknown {
    if (typeof name === "string" && !(name in prototype)) {
      const api = findFatalMember(realm, ownerName, name);
      if (api && isDereferencingLookup(name))
        realm.runtime.rejectUnsupported(`\`${api.name}\``, api.advice);
    }
    return traps.get(prototype, name, receiver);
  }
  inheritFromProxy(owner, { ...traps, get: getMember });
}

/** Call it after the simulated globals of a node or a worker are installed. */
export function watchMissingApis(realm: RealmServices): void {
  const { global, runtime, isBrowser } = realm;
  for (const name of MEMBER_OWNERS) {
    if (name !== "navigator" || isBrowser)
      watchMembers(realm, Reflect.get(global, name) as object, name);
  }
  const findFatalGlobal = (name: string) => findPortableGlobal(name, getScope(realm));
  const findGlobal = (name: string) =>
    findFatalGlobal(name) ??
    (isMissingGlobal(name, isBrowser) ? findMissingGlobal(name) : undefined);
  const isFatal = (name: string) => findFatalGlobal(name) !== undefined;
  const traps = createLookupTraps(runtime, findGlobal, isFatal);
  inheritFromProxy(global, { ...traps, set: createAssignmentTrap(realm) });
}
