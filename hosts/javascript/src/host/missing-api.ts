/**
 * Recognizes the exception of an engine that used something which Node or a browser has and the
 * simulation lacks. Such a member is undefined rather than a trap, so that feature detection works.
 */

import ADVICE_BY_PATTERN from "./missing-globals.json";
import MEMBER_PATTERNS_BY_OWNER from "./missing-members.json";

export interface MissingApi {
  name: string;
  advice: string;
}

const DEFAULT_ADVICE = "replace it in the adapter";
const MISSING_GLOBALS = Object.entries(ADVICE_BY_PATTERN).map(
  ([pattern, advice]) => [new RegExp(`^(${pattern})$`), advice] as const,
);
/**
 * No name in this table depends on the version of Node, and both platforms have its globals. For `process`, it omits
 * `loadEnvFile` and the members by which packages look for a native addon, such as `binding` and `report`, because
 * those also fail on Node.
 */
const LISTED_MEMBERS = new Map(
  Object.entries(MEMBER_PATTERNS_BY_OWNER).map(([owner, pattern]) => [
    owner,
    new RegExp(`^(${pattern})$`),
  ]),
);
/** The listed members that a browser lacks. */
const NODE_MEMBERS = /^performance\.(eventLoopUtilization|markResourceTiming|nodeTiming|timerify)$/;
/** `lockdown` of SES deletes the `Symbol.hasInstance` that shared-classes.ts adds to the built-in classes. */
const HAS_INSTANCE_DELETION =
  /^Cannot delete property 'Symbol\(Symbol\.hasInstance\)' of function \w+\(\) \{ \[native code/;
const RECENT_REGEXP_SYNTAX =
  /^Invalid regular expression: .*(\(\?[ims-]+:.*: Invalid group|: Duplicate capture group name)$/;
/** Matches `owner.member`, also where the bundler has renamed an imported `owner`. */
const MEMBER_PATTERN = String.raw`(?:\b|_)([a-zA-Z]+)\d*(?:\.default)?\.(\w+)`;

function isListedMember(owner: string, member: string): boolean {
  return LISTED_MEMBERS.get(owner)?.test(member) ?? false;
}

function findBrowserGlobal(name: string): MissingApi | undefined {
  const advice = MISSING_GLOBALS.find(([names]) => names.test(name))?.[1];
  return advice ? { name, advice } : undefined;
}

export function findMissingGlobal(name: string): MissingApi | undefined {
  const isInNode = Object.hasOwn(globalThis, name);
  return findBrowserGlobal(name) ?? (isInNode ? { name, advice: DEFAULT_ADVICE } : undefined);
}

/** Finds a missing global that every version of the real platform has. */
export function findPortableGlobal(name: string, isBrowser: boolean): MissingApi | undefined {
  if (isListedMember("globalThis", name)) return { name, advice: DEFAULT_ADVICE };
  return isBrowser ? findBrowserGlobal(name) : undefined;
}

/** Returns true if the real platform has the global `name`, provided that the simulation lacks it. */
export function isMissingGlobal(name: string, isBrowser: boolean): boolean {
  return (isBrowser || Object.hasOwn(globalThis, name)) && findMissingGlobal(name) !== undefined;
}

export function findMissingMember(owner = "", member = ""): MissingApi | undefined {
  if (/^(window|self|global|globalThis)$/.test(owner)) return findMissingGlobal(member);
  if (owner === "document" && isListedMember(owner, member)) {
    return { name: `document.${member}`, advice: "bundle the engine without its user interface" };
  }
  const realOwners: Partial<Record<string, object>> = {
    process,
    performance,
    console,
    WebAssembly,
  };
  const isReal =
    owner === "navigator"
      ? isListedMember(owner, member)
      : Object.hasOwn(realOwners, owner) && member in (realOwners[owner] as object);
  return isReal ? { name: `${owner}.${member}`, advice: DEFAULT_ADVICE } : undefined;
}

/** Finds a missing member that every version of the real platform has in a realm of `scope`. */
export function findPortableMember(
  owner: string,
  member: string,
  scope: "node" | "page" | "worker",
): MissingApi | undefined {
  const isAbsent =
    (scope !== "node" && NODE_MEMBERS.test(`${owner}.${member}`)) ||
    (scope === "worker" && member === "serviceWorker");
  return isListedMember(owner, member) && !isAbsent ? findMissingMember(owner, member) : undefined;
}

/** `readThrowingLine` returns the line of the bundle at which the exception was thrown. */
export function findMissingApi(
  errorName: string,
  message: string,
  readThrowingLine: () => string,
): MissingApi | undefined {
  if (errorName === "ReferenceError") {
    return findMissingGlobal(/^(\w+) is not defined$/.exec(message)?.[1] ?? "");
  }
  // The bundler could not resolve this name.
  const moduleName = /^Cannot find module '(.*)'$/.exec(message)?.[1];
  const advice = "import the module by name, or run a native addon in the process host";
  if (moduleName) return { name: `require(${moduleName})`, advice };
  if (errorName === "SyntaxError" && RECENT_REGEXP_SYNTAX.test(message)) {
    return {
      name: "a modifier or a repeated group name in a RegExp",
      advice: "build with Node 24",
    };
  }
  if (errorName !== "TypeError") return undefined;
  if (HAS_INSTANCE_DELETION.test(message))
    return { name: "lockdown", advice: "omit that call of SES in the adapter" };
  const property = /^Cannot read properties of undefined \(reading '(\w+)'\)$/.exec(message)?.[1];
  const match = property
    ? new RegExp(String.raw`${MEMBER_PATTERN}\.${property}\b`).exec(readThrowingLine())
    : new RegExp(String.raw`${MEMBER_PATTERN}\)? is not a (function|constructor)$`).exec(message);
  return findMissingMember(match?.[1], match?.[2]);
}
