/**
 * Makes the objects of another realm look like the engine's own. Node's modules and the simulated APIs run in the
 * host's realm, and a worker shares some APIs with its page.
 */

import { types } from "node:util";

import {
  CLASS_NAMES,
  collectHostChanges,
  type Classes,
  type ClassName,
  enterHostOverlay,
  setHostConstructors,
} from "./isolation/host-objects.js";
import type { Overlay } from "./isolation/object-guard.js";

type Global = typeof globalThis;

/** The original classes of each realm. An engine may replace its globals. */
const realmClasses = new WeakMap<Global, Classes>();
/** The name of the class of each prototype, in any realm. */
const classNames = new WeakMap<object, ClassName>();

function registerClasses(global: Global): Classes {
  const entries = CLASS_NAMES.map((name): [string, object] => [name, global[name]]);
  const classes = Object.fromEntries(entries) as Classes;
  for (const name of CLASS_NAMES) classNames.set(classes[name].prototype, name);
  realmClasses.set(global, classes);
  return classes;
}

const hasInstance = Function.prototype[Symbol.hasInstance];
const hostClasses = registerClasses(globalThis);
let runningGlobal: Global = globalThis;
let runningOverlay: Overlay | undefined;

function isInstanceInAnyRealm(value: unknown, name: ClassName): boolean {
  if (Object(value) !== value) return false;
  let prototype = Reflect.getPrototypeOf(value as object);
  while (prototype && classNames.get(prototype) !== name)
    prototype = Reflect.getPrototypeOf(prototype);
  return prototype !== null;
}

/** Makes `instanceof`, `isPrototypeOf` and `getPrototypeOf` of the new realm `global` ignore the realm of a class. */
export function acceptForeignInstances(global: Global): void {
  const classes = registerClasses(global);
  const objectPrototype = global.Object.prototype;
  const realIsPrototypeOf = Reflect.get(objectPrototype, "isPrototypeOf");
  const isLocal = realIsPrototypeOf.bind(objectPrototype) as (value: unknown) => boolean;
  for (const name of CLASS_NAMES) {
    Object.defineProperty(classes[name], Symbol.hasInstance, {
      value(this: unknown, value: unknown): boolean {
        return (
          hasInstance.call(this, value) ||
          (this === classes[name] && !isLocal(value) && isInstanceInAnyRealm(value, name))
        );
      },
    });
  }
  objectPrototype.isPrototypeOf = new Proxy(realIsPrototypeOf, {
    apply(isPrototypeOf, prototype: object, [value]: [object]): boolean {
      const name = classNames.get(prototype);
      return name ? isInstanceInAnyRealm(value, name) : isPrototypeOf.call(prototype, value);
    },
  });
  for (const owner of [global.Object, global.Reflect]) {
    const getRealPrototype = Reflect.get(owner, "getPrototypeOf") as typeof Reflect.getPrototypeOf;
    const getPrototypeOf = (value: object): object | null => {
      const prototype = getRealPrototype(value);
      const name = prototype && classNames.get(prototype);
      return name ? classes[name].prototype : prototype;
    };
    // The text of a bound function has `[native code]`, by which libraries tell a built-in from a polyfill.
    owner.getPrototypeOf = Object.defineProperty(getPrototypeOf.bind(undefined), "name", {
      value: "getPrototypeOf",
    });
  }
}

/** Returns `roots` and the objects that they contain. It runs no getter and no trap. */
function listReachableObjects(roots: unknown[]): Set<object> {
  const objects = new Set<object>();
  function addValue(value: unknown): void {
    if (typeof value === "object" && value !== null && !types.isProxy(value)) objects.add(value);
  }
  roots.forEach(addValue);
  for (const object of objects) {
    if (ArrayBuffer.isView(object)) continue;
    if (types.isSet(object)) Set.prototype.forEach.call(object, addValue);
    if (types.isMap(object)) [...Map.prototype.entries.call(object)].flat().forEach(addValue);
    for (const key of Reflect.ownKeys(object))
      addValue(Reflect.getOwnPropertyDescriptor(object, key)?.value);
  }
  return objects;
}

/** Makes `owner[method]`, which compares its first two arguments with their prototypes, ignore the realm of a class. */
export function ignoreComparedRealms(owner: object, method: string): void {
  const compareValues = Reflect.get(owner, method) as (...parameters: unknown[]) => unknown;
  Reflect.set(owner, method, function (this: unknown, ...parameters: unknown[]): unknown {
    const classes = realmClasses.get(runningGlobal) ?? hostClasses;
    const realPrototypes = new Map<object, object>();
    for (const object of listReachableObjects(parameters.slice(0, 2))) {
      const prototype = Reflect.getPrototypeOf(object);
      const name = prototype && classNames.get(prototype);
      if (!name || prototype === classes[name].prototype) continue;
      if (Reflect.setPrototypeOf(object, classes[name].prototype))
        realPrototypes.set(object, prototype);
    }
    try {
      return compareValues.apply(this, parameters);
    } finally {
      // All nodes share some of the host's objects.
      for (const [object, prototype] of realPrototypes) Reflect.setPrototypeOf(object, prototype);
    }
  });
}

function adoptHostConstructors(global: Global): void {
  if (global === runningGlobal) return;
  runningGlobal = global;
  setHostConstructors(realmClasses.get(global) ?? hostClasses);
}

/** Call it before a process runs. `overlay` has its changes of the host's objects, and `global` is its page's. */
export function enterProcess(overlay: Overlay, global: Global): void {
  if (overlay === runningOverlay) return;
  runningOverlay = overlay;
  enterHostOverlay(overlay);
  adoptHostConstructors(global);
}

/** Makes `constructor` of the host's objects a class of `global`, whose code runs next in the same process. */
export function enterRealm(global: Global): void {
  if (global === runningGlobal) return;
  collectHostChanges();
  adoptHostConstructors(global);
}

/** Returns the global object of the page or the worker whose code is running. */
export function getRunningGlobal(): Global {
  return runningGlobal;
}
