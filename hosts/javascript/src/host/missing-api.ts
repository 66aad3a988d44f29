/**
 * Recognizes the exception of an engine that used something which Node or a browser has and the
 * simulation lacks. Such a member is undefined rather than a trap, so that feature detection works.
 */

import ADVICE_BY_PATTERN from "./missing-globals.json";
import MISSING_NAMES_BY_SCOPE from "./missing-names.json";

export interface MissingApi {
  name: string;
  advice: string;
}

export type Scope = keyof typeof MISSING_NAMES_BY_SCOPE;

const DEFAULT_ADVICE = "replace it in the adapter";
const MISSING_GLOBALS = Object.entries(ADVICE_BY_PATTERN).map(
  ([pattern, advice]) => [new RegExp(`^(${pattern})$`), advice] as const,
);
/**
 * By scope, each `owner.member` that the real platform has and the simulation lacks. `scripts/update-missing-names`
 * generates the table from Node 20 and Chromium, so no verdict depends on the installed versions.
 */
const MISSING_NAMES = new Map(
  Object.entries(MISSING_NAMES_BY_SCOPE).map(([scope, membersByOwner]) => [
    scope,
    new Map(Object.entries(membersByOwner).map(([owner, members]) => [owner, ` ${members} `])),
  ]),
);
/**
 * The members that are recognized in the message of an exception. That has only the name of the owner, which may be
 * a variable of the engine, so the complete table would hide the engine's own errors.
 */
const RECOGNIZED_MEMBER =
  /^(document\.(create[A-Z]\w+|getElements?By\w+|querySelector(All)?|body|head|documentElement|title|referrer|URL)|navigator\.(serviceWorker|storageBuckets|connection|permissions))$/;
/** `lockdown` of SES deletes the `Symbol.hasInstance` that shared-classes.ts adds to the built-in classes. */
const HAS_INSTANCE_DELETION =
  /^Cannot delete property 'Symbol\(Symbol\.hasInstance\)' of function \w+\(\) \{ \[native code/;
const RECENT_REGEXP_SYNTAX =
  /^Invalid regular expression: .*(\(\?[ims-]+:.*: Invalid group|: Duplicate capture group name)$/;
/** Matches `owner.member`, also where the bundler has renamed an imported `owner`. */
const MEMBER_PATTERN = String.raw`(?:\b|_)([a-zA-Z]+)\d*(?:\.default)?\.(\w+)`;

function isMissingName(scope: Scope, owner: string, member: string): boolean {
  return (
    /^\w+$/.test(member) && Boolean(MISSING_NAMES.get(scope)?.get(owner)?.includes(` ${member} `))
  );
}

function findBrowserGlobal(name: string): MissingApi | undefined {
  const advice = MISSING_GLOBALS.find(([names]) => names.test(name))?.[1];
  return advice ? { name, advice } : undefined;
}

export function findMissingGlobal(name: string): MissingApi | undefined {
  const isInNode = Object.hasOwn(globalThis, name);
  return findBrowserGlobal(name) ?? (isInNode ? { name, advice: DEFAULT_ADVICE } : undefined);
}

/** Finds a missing global that the real platform has in `scope`. */
export function findPortableGlobal(name: string, scope: Scope): MissingApi | undefined {
  const api = scope === "node" ? undefined : findBrowserGlobal(name);
  return (
    api ?? (isMissingName(scope, "globalThis", name) ? { name, advice: DEFAULT_ADVICE } : undefined)
  );
}

/** Returns true if the real platform has the global `name`, provided that the simulation lacks it. */
export function isMissingGlobal(name: string, isBrowser: boolean): boolean {
  return (isBrowser || Object.hasOwn(globalThis, name)) && findMissingGlobal(name) !== undefined;
}

function describeMember(owner: string, member: string): MissingApi {
  const advice =
    owner === "document" ? "bundle the engine without its user interface" : DEFAULT_ADVICE;
  return { name: `${owner}.${member}`, advice };
}

export function findMissingMember(owner = "", member = ""): MissingApi | undefined {
  if (/^(window|self|global|globalThis)$/.test(owner)) return findMissingGlobal(member);
  const realOwners: Partial<Record<string, object>> = {
    process,
    performance,
    console,
    WebAssembly,
  };
  const isReal =
    RECOGNIZED_MEMBER.test(`${owner}.${member}`) ||
    (Object.hasOwn(realOwners, owner) && member in (realOwners[owner] as object));
  return isReal ? describeMember(owner, member) : undefined;
}

/** Finds a missing member that the real platform has in `scope`. */
export function findPortableMember(
  owner: string,
  member: string,
  scope: Scope,
): MissingApi | undefined {
  return isMissingName(scope, owner, member) ? describeMember(owner, member) : undefined;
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
