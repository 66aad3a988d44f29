/** Replaces the built-ins of a context that expose the garbage collector, threads or realms. */

import { types } from "node:util";

import { toBuffer } from "../bytes.js";
import { getActiveRuntime } from "../runtime.js";
import { acceptForeignInstances, getRunningGlobal } from "../shared-classes.js";
import { installRecentBuiltins } from "./recent-builtins.js";
import { cloneValue } from "./structured-clone.js";

type Global = typeof globalThis;

const CLONED_CLASSES = ["Object", "Array", "Map", "Set", "Date", "RegExp", "Error"] as const;

/** Never releases its target, as the specification permits. */
class StrongWeakRef {
  readonly #target: unknown;

  constructor(target: unknown) {
    this.#target = target;
  }

  deref(): unknown {
    return this.#target;
  }
}

/** Never calls its callback, as the specification permits. */
class InertFinalizationRegistry {
  register(): void {
    // No callback is scheduled, so there is nothing to remember.
  }

  unregister(): boolean {
    return false;
  }
}

/** Gives the host's objects in `value` the prototypes of `global`. */
export function adoptClone<Value>(global: Global, value: Value): Value {
  if (typeof value !== "object" || value === null) return value;
  const name = CLONED_CLASSES.find(
    (name) => Object.getPrototypeOf(value) === globalThis[name].prototype,
  );
  if (!name) return value;
  const children: unknown[] =
    value instanceof Map || value instanceof Set
      ? [...value.entries()].flat()
      : Object.values(value);
  Object.setPrototypeOf(value, global[name].prototype as object);
  for (const child of children) adoptClone(global, child);
  return value;
}

function adoptResult(result: unknown): unknown {
  if (types.isPromise(result)) return result.then(adoptResult);
  const hasPrototype = Object.getPrototypeOf(result ?? {}) !== null;
  for (const value of hasPrototype ? [result] : Object.values(result as object)) {
    adoptClone(getRunningGlobal(), value);
  }
  return result;
}

/** Makes `owner[method]`, which returns or resolves to new plain data, use the calling node's realm. */
export function adoptResults(owner: object, method: string): void {
  const original = Reflect.get(owner, method) as (...parameters: unknown[]) => unknown;
  Reflect.set(owner, method, function (this: unknown, ...parameters: unknown[]): unknown {
    return adoptResult(original.apply(this, parameters));
  });
}

type ResponseSource = Response | Promise<Response>;

async function readWasm(source: ResponseSource): Promise<ArrayBuffer> {
  const response = await source;
  if (response.ok && response.headers.get("content-type") === "application/wasm") {
    return response.arrayBuffer();
  }
  throw new TypeError(`the response of ${response.url} has no module of the type application/wasm`);
}

/** The asynchronous functions compile on a thread pool, so they are replaced by synchronous ones. */
export function createWebAssembly(): object {
  const compile = (source: unknown): object => new WebAssembly.Module(toBuffer(source));
  const instantiate = (source: unknown, imports?: object): object => {
    if (source instanceof WebAssembly.Module) return new WebAssembly.Instance(source, imports);
    const module = compile(source);
    return { module, instance: new WebAssembly.Instance(module, imports) };
  };
  return Object.create(WebAssembly, {
    compile: { value: (source: unknown) => Promise.resolve(source).then(compile) },
    instantiate: {
      value: (source: unknown, imports?: object) =>
        Promise.resolve().then(() => instantiate(source, imports)),
    },
    compileStreaming: { value: async (source: ResponseSource) => compile(await readWasm(source)) },
    instantiateStreaming: {
      value: async (source: ResponseSource, imports?: object) =>
        instantiate(await readWasm(source), imports),
    },
  }) as object;
}

/** Installs the replacements that depend on no node. */
export function installPortableBuiltins(global: Global): void {
  installRecentBuiltins(global);
  acceptForeignInstances(global);
  global.Error.stackTraceLimit = Error.stackTraceLimit;
  Object.assign(global, {
    WeakRef: StrongWeakRef,
    FinalizationRegistry: InertFinalizationRegistry,
    structuredClone: (value: unknown, options?: { transfer?: Iterable<unknown> }) =>
      cloneValue(global, value, options?.transfer),
  });
  global.Math.random = () => getActiveRuntime().random.generateFloat();
  const rejectWait = (): never =>
    getActiveRuntime().rejectUnsupported("`Atomics.wait`", "use `setTimeout`");
  Object.assign(global.Atomics, { wait: rejectWait, waitAsync: rejectWait });
}
