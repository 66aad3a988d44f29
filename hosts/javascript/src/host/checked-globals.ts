/** The checks that bundler/global-checks.js adds to the uses of undeclared variables. */

import type { RealmServices } from "./active-realm.js";
import { findPortableGlobal, isMissingGlobal, type Scope } from "./missing-api.js";

/** A browser has these, so a script may assign to them, although the simulation never reads them. */
const WRITABLE_BROWSER_GLOBALS =
  /^(name|status|on(beforeunload|unload|load|page(show|hide)|hashchange|popstate|resize|rejectionhandled))$/;

export function getScope(realm: RealmServices): Scope {
  if (!realm.isBrowser) return "node";
  return realm.page === realm ? "page" : "worker";
}

/** Call it before the variable `name` is evaluated. It ends the execution even if the engine catches. */
export function checkGlobalRead(realm: RealmServices, name: string): void {
  const { global, runtime } = realm;
  if (runtime.platform === "react-native") return;
  const api = !Object.hasOwn(global, name) && findPortableGlobal(name, getScope(realm));
  if (api) runtime.rejectUnsupported(`\`${name}\``, api.advice);
}

/** Throws as a strict assignment to the variable `name` does, unless the real platform has that global. */
export function checkGlobalWrite(
  { global, isBrowser, runtime }: RealmServices,
  name: string,
): void {
  const isDeclared =
    name in global ||
    (runtime.platform !== "react-native" && isMissingGlobal(name, isBrowser)) ||
    (isBrowser && WRITABLE_BROWSER_GLOBALS.test(name));
  if (!isDeclared) throw new global.ReferenceError(`${name} is not defined`);
}

/** Returns the object through which strict code assigns. */
export function createCheckedGlobals(realm: RealmServices): object {
  const { global } = realm;
  function setGlobal(_: object, name: string, value: unknown): true {
    checkGlobalWrite(realm, name);
    if (Reflect.set(global, name, value)) return true;
    throw new global.TypeError(
      `Cannot assign to read only property '${name}' of the global object`,
    );
  }
  return new Proxy({}, { set: setGlobal });
}
