/**
 * Gives a realm the same built-ins of the language under every version of Node. Those that V8 lacks
 * come from core-js: polyfills.json names the modules for each, which are evaluated on its first use.
 */

import { setFlagsFromString } from "node:v8";

import { changeHostObjects, isHostObject } from "../isolation/host-objects.js";
import { getScript } from "../scripts.js";
import { getContextState } from "../sharing/context-state.js";
import { BASE64_FAST_PATHS } from "./base64.js";
import POLYFILLS from "./polyfills.json";

type Global = typeof globalThis;
type ModuleLoaders = Record<string, () => void>;

const BUNDLE = "polyfills.js";

export function getIteratorPrototype(global: Global): object {
  return Object.getPrototypeOf(Object.getPrototypeOf(new global.Array().values())) as object;
}

function findOwner(global: Global, path: string): object {
  if (path === "Iterator.prototype") return getIteratorPrototype(global);
  return path
    .split(".")
    .reduce<object>((owner, name) => Reflect.get(owner, name) as object, global);
}

/** Returns a function that evaluates the space-separated `modules` in `global`. */
function createModuleLoader(global: Global): (modules: string) => void {
  const originalPromise = global.Promise;
  const state = getContextState(global);
  return (modules) => {
    const script = getScript(BUNDLE);
    const loaders = (state.polyfillLoaders ??=
      global === globalThis
        ? script.runInThisContext()
        : script.runInContext(global)) as ModuleLoaders;
    // Dexie replaces the global `Promise` while a transaction's callback runs.
    const currentPromise = global.Promise;
    global.Promise = originalPromise;
    for (const name of modules.split(" ")) loaders[name]?.();
    global.Promise = currentPromise;
  };
}

/** A polyfill in a class of the host is loaded once, so it must apply to all processes. */
function changeOwner<Value>(owner: object, callback: () => Value): Value {
  return isHostObject(owner) ? changeHostObjects(callback) : callback();
}

function definePolyfill(owner: object, name: string, loadPolyfill: () => void): void {
  Object.defineProperty(owner, name, {
    configurable: true,
    get(this: unknown): unknown {
      changeOwner(owner, () => {
        Reflect.deleteProperty(owner, name);
        loadPolyfill();
      });
      return Reflect.get(owner, name, this);
    },
    set(this: object, value: unknown) {
      Object.defineProperty(this, name, {
        value,
        writable: true,
        enumerable: this !== owner,
        configurable: true,
      });
    },
  });
}

/** Libraries test for far more methods than they call, so only a call loads the polyfill. */
function definePolyfillMethod(
  owner: object,
  name: string,
  loadPolyfill: () => void,
  cache: Record<string, unknown>,
  cacheKey: string,
): void {
  const fastPath = BASE64_FAST_PATHS.get(name);
  function findPolyfill(): unknown {
    const descriptor = Object.getOwnPropertyDescriptor(owner, name);
    Reflect.deleteProperty(owner, name);
    loadPolyfill();
    const loaded: unknown = Reflect.get(owner, name);
    if (descriptor) Object.defineProperty(owner, name, descriptor);
    return loaded;
  }
  function value(this: unknown, ...parameters: unknown[]): unknown {
    return (
      fastPath?.(this, parameters) ??
      Reflect.apply(
        (cache[cacheKey] ??= changeOwner(owner, findPolyfill)) as () => unknown,
        this,
        parameters,
      )
    );
  }
  Object.defineProperty(owner, name, { value, writable: true, configurable: true });
}

function addPolyfills(global: Global, isSelected: (ownerPath: string) => boolean): void {
  const loadModules = createModuleLoader(global);
  for (const [path, members] of Object.entries(POLYFILLS)) {
    if (!isSelected(path)) continue;
    const owner = findOwner(global, path);
    for (const [name, modules] of Object.entries(members)) {
      const isMethod = path !== "globalThis" && name !== "detached";
      if (Object.hasOwn(owner, name)) continue;
      const loadPolyfill = () => loadModules(modules);
      if (isMethod)
        definePolyfillMethod(owner, name, loadPolyfill, getContextState(global), `${path}.${name}`);
      else definePolyfill(owner, name, loadPolyfill);
    }
  }
}

/** All realms have the host's classes for binary data. */
const isSharedOwner = (path: string): boolean => /^(ArrayBuffer|DataView|Uint8Array)\b/.test(path);

/** Call it before the first realm is created. */
export function prepareRecentBuiltins(): void {
  if (!("rawJSON" in JSON)) setFlagsFromString("--harmony-json-parse-with-source");
  addPolyfills(globalThis, isSharedOwner);
}

export function installRecentBuiltins(global: Global): void {
  // core-js lacks these. Without `Temporal`, libraries load a polyfill, which reads `Date`.
  for (const name of ["Float16Array", "Temporal"]) Reflect.deleteProperty(global, name);
  Reflect.deleteProperty(global.Atomics, "pause");
  // V8's versions of these take other numbers of microtasks than the polyfills.
  Reflect.deleteProperty(global.Array, "fromAsync");
  Reflect.deleteProperty(global, "AsyncDisposableStack");
  for (const name of ["dispose", "asyncDispose"] as const) {
    if (!(name in global.Symbol))
      Object.defineProperty(global.Symbol, name, { value: Symbol[name] });
  }
  addPolyfills(global, (path) => !isSharedOwner(path));
}
