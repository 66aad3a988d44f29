/** The object through which strict code assigns to undeclared variables. See bundler/global-assignments.js. */

import type { RealmServices } from "./active-realm.js";
import { isMissingGlobal } from "./missing-api.js";

/** A browser has these, so a script may assign to them, although the simulation never reads them. */
const WRITABLE_BROWSER_GLOBALS =
  /^(name|status|on(beforeunload|unload|load|page(show|hide)|hashchange|popstate|resize|rejectionhandled))$/;

export function createCheckedGlobals({ global, isBrowser }: RealmServices): object {
  const isDeclared = (name: string): boolean =>
    name in global ||
    isMissingGlobal(name, isBrowser) ||
    (isBrowser && WRITABLE_BROWSER_GLOBALS.test(name));
  function setGlobal(_: object, name: string, value: unknown): true {
    if (!isDeclared(name)) throw new global.ReferenceError(`${name} is not defined`);
    if (Reflect.set(global, name, value)) return true;
    throw new global.TypeError(
      `Cannot assign to read only property '${name}' of the global object`,
    );
  }
  return new Proxy({}, { set: setGlobal });
}
