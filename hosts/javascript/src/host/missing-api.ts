/**
 * Recognizes the exception of an engine that used something which Node or a browser has and the
 * simulation lacks. Such a member is undefined rather than a trap, so that feature detection works.
 */

import ADVICE_BY_PATTERN from "./missing-globals.json";

export interface MissingApi {
  name: string;
  advice: string;
}

const DEFAULT_ADVICE = "replace it in the adapter";
const MISSING_GLOBALS = Object.entries(ADVICE_BY_PATTERN).map(
  ([pattern, advice]) => [new RegExp(`^(${pattern})$`), advice] as const,
);
const MISSING_NAVIGATOR_MEMBERS = /^(serviceWorker|storageBuckets|connection|permissions)$/;
/**
 * Every supported version of Node has these. The list omits `loadEnvFile` and the members by which packages
 * look for a native addon, such as `binding` and `report`, because those also fail on Node.
 */
const PORTABLE_PROCESS_MEMBERS =
  /^(abort|allowedNodeEnvironmentFlags|argv0|(available|constrained)Memory|chdir|features|[gs]ete?[gu]id|([gs]et|init)groups|getActiveResourcesInfo|resourceUsage|setSourceMapsEnabled|(has|set)UncaughtExceptionCaptureCallback|stdin)$/;
const MISSING_DOCUMENT_MEMBERS =
  /^(create[A-Z]\w+|getElements?By\w+|querySelector(All)?|body|head|documentElement|title|referrer|URL)$/;
const RECENT_REGEXP_SYNTAX =
  /^Invalid regular expression: .*(\(\?[ims-]+:.*: Invalid group|: Duplicate capture group name)$/;
/** Matches `owner.member`, also where the bundler has renamed an imported `owner`. */
const MEMBER_PATTERN = String.raw`(?:\b|_)([a-zA-Z]+)\d*(?:\.default)?\.(\w+)`;

/** Its result does not depend on the version of Node. */
export function findBrowserGlobal(name: string): MissingApi | undefined {
  const advice = MISSING_GLOBALS.find(([names]) => names.test(name))?.[1];
  return advice ? { name, advice } : undefined;
}

export function findMissingGlobal(name: string): MissingApi | undefined {
  const isInNode = Object.hasOwn(globalThis, name);
  return findBrowserGlobal(name) ?? (isInNode ? { name, advice: DEFAULT_ADVICE } : undefined);
}

/** Returns true if the real platform has the global `name`, provided that the simulation lacks it. */
export function isMissingGlobal(name: string, isBrowser: boolean): boolean {
  return (isBrowser || Object.hasOwn(globalThis, name)) && findMissingGlobal(name) !== undefined;
}

export function findMissingMember(owner = "", member = ""): MissingApi | undefined {
  if (/^(window|self|global|globalThis)$/.test(owner)) return findMissingGlobal(member);
  if (owner === "document" && MISSING_DOCUMENT_MEMBERS.test(member)) {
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
      ? MISSING_NAVIGATOR_MEMBERS.test(member)
      : Object.hasOwn(realOwners, owner) && member in (realOwners[owner] as object);
  return isReal ? { name: `${owner}.${member}`, advice: DEFAULT_ADVICE } : undefined;
}

/** Returns true if the real platform has `owner.member` in every version, provided that the simulation lacks it. */
export function isPortableMember(owner: string, member: string, isWorker: boolean): boolean {
  if (owner === "process") return PORTABLE_PROCESS_MEMBERS.test(member);
  const isPageOnly = member === "serviceWorker";
  return (
    owner === "navigator" && MISSING_NAVIGATOR_MEMBERS.test(member) && !(isWorker && isPageOnly)
  );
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
  const property = /^Cannot read properties of undefined \(reading '(\w+)'\)$/.exec(message)?.[1];
  const match = property
    ? new RegExp(String.raw`${MEMBER_PATTERN}\.${property}\b`).exec(readThrowingLine())
    : new RegExp(String.raw`${MEMBER_PATTERN}\)? is not a (function|constructor)$`).exec(message);
  return findMissingMember(match?.[1], match?.[2]);
}
