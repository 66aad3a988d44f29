/** Lowers two costs of WebAssembly that no engine can observe. journal/javascript-transport.md has the gains. */

import { readdirSync, readFileSync, statSync } from "node:fs";
import { setFlagsFromString } from "node:v8";

import { addon } from "../addon.js";

/** The part of a memory's initial size that V8 does not count. SQLite starts with 16 MiB, and writes to few of its pages. */
const UNCOUNTED_FRACTION = 7 / 8;
/** The initial size of a smaller memory is mostly its static data and its stack. */
const MIN_DISCOUNTED_BYTES = 8 << 20;
/** Each fork has the code of these modules in its resident memory, which is several times their size. */
const MAX_PRECOMPILED_BYTES = 8 << 20;
const MODULE_MAGIC = "\0asm";

const discountedMemories = new WeakSet<object>();
/** While one of these is alive, V8 reuses its code for each module with the same bytes. */
const precompiledModules: object[] = [];

/**
 * V8 starts a full collection after each 64 MiB of new buffers, which would be after four starts of SQLite. Later
 * versions of V8 require that the count of those bytes stays positive.
 */
export function discountInitialMemories(): void {
  if (!addon || parseInt(process.versions.node) !== 20) return;
  const { adjustExternalMemory } = addon;
  const { Instance, Memory } = WebAssembly;
  // An engine may replace the getters.
  const readGetter = (prototype: object, name: string) =>
    Reflect.get(Reflect.getOwnPropertyDescriptor(prototype, name) ?? {}, "get") as () => unknown;
  const getBuffer = readGetter(Memory.prototype as object, "buffer");
  const getByteLength = readGetter(ArrayBuffer.prototype, "byteLength");
  const getExports = readGetter(Instance.prototype as object, "exports");
  function discountMemory(value: unknown): void {
    if (typeof value !== "object" || !value || discountedMemories.has(value)) return;
    discountedMemories.add(value);
    let byteCount: number;
    try {
      byteCount = getByteLength.call(getBuffer.call(value)) as number;
    } catch {
      // It is another kind of export, or a shared memory.
      return;
    }
    if (byteCount >= MIN_DISCOUNTED_BYTES) adjustExternalMemory(-byteCount * UNCOUNTED_FRACTION);
  }
  observeInstances("Memory", discountMemory);
  observeInstances("Instance", (instance) =>
    Object.values(getExports.call(instance) as object).forEach(discountMemory),
  );
}

function observeInstances(name: "Instance" | "Memory", callback: (instance: object) => void): void {
  const constructor = new Proxy(WebAssembly[name], {
    construct(target, parameters, newTarget): object {
      const instance = Reflect.construct(target, parameters, newTarget) as object;
      callback(instance);
      return instance;
    },
  });
  Object.assign(constructor.prototype as object, { constructor });
  Reflect.set(WebAssembly, name, constructor);
}

/** Compiles all functions of the build's modules, which each fork would otherwise compile on their first call. */
export function precompileWasmModules(): void {
  // A file's name is the hash of its content, and an imported module may be an asset too.
  const fileNames = readdirSync(".").filter((name) => /\.(asset|wasm)$/.test(name));
  const namesByHash = new Map(fileNames.sort().map((name) => [name.split(".")[0], name]));
  let remainingBytes = MAX_PRECOMPILED_BYTES;
  setFlagsFromString("--no-wasm-lazy-compilation");
  for (const fileName of namesByHash.values()) {
    if (statSync(fileName).size > remainingBytes) continue;
    const bytes = readFileSync(fileName);
    if (bytes.toString("latin1", 0, MODULE_MAGIC.length) !== MODULE_MAGIC) continue;
    try {
      precompiledModules.push(new WebAssembly.Module(bytes));
      remainingBytes -= bytes.length;
    } catch {
      // The node that compiles this module gets the same `CompileError`.
    }
  }
  setFlagsFromString("--wasm-lazy-compilation");
}
