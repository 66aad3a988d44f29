/**
 * The classes that every node takes from Node itself. They keep no state of their own, and the few
 * methods that read a real clock or use a thread are replaced here, once for the process.
 */

import { EventEmitter } from "node:events";
import querystring from "node:querystring";
import { inspect, type InspectOptions } from "node:util";

import { getActiveRealm } from "../active-realm.js";
import {
  changeHostObjects,
  guardHostObject,
  guardHostSetting,
  guardNodeExport,
  guardPrototype,
} from "../isolation/host-objects.js";
import { interceptModuleLoads } from "../isolation/internal-modules.js";
import { getActiveRuntime } from "../runtime.js";
import { getPropertyOwner } from "../sharing/forwarded-globals.js";
import { MAX_DELAY_MILLIS } from "../timers.js";
import { blobReadChecks, inheritReadChecks } from "./blob-read-checks.js";
import { createPooledBufferClass } from "./buffer.js";
import { replaceWallClock } from "./clocks.js";
import { patchFile, patchFormData } from "./files.js";
import { adoptResults } from "./language.js";
import { prepareRecentBuiltins } from "./recent-builtins.js";
import { discountInitialMemories } from "./wasm-costs.js";

/** Binary data has no literal syntax, so sharing its classes makes `instanceof` work throughout. */
const BINARY_CLASSES = [
  ...["ArrayBuffer", "SharedArrayBuffer", "DataView", "Buffer", "Float32Array", "Float64Array"],
  ...["Int8Array", "Int16Array", "Int32Array", "BigInt64Array", "Uint8Array", "Uint8ClampedArray"],
  ...["Uint16Array", "Uint32Array", "BigUint64Array"],
];
const EAGER_GLOBALS = ["TextEncoder", "TextDecoder", "URL", "URLSearchParams", "queueMicrotask"];
/** Node loads these on first use, which takes up to 20 ms. */
const LAZY_GLOBALS = [
  ...["atob", "btoa", "DOMException", "Event", "EventTarget", "CustomEvent", "AbortController"],
  ...["AbortSignal", "FormData", "Blob", "File", "CryptoKey"],
  ...["ReadableStream", "WritableStream", "TransformStream", "TextEncoderStream"],
  ...["TextDecoderStream", "ByteLengthQueuingStrategy", "CountQueuingStrategy"],
  ...["ReadableStreamDefaultController", "ReadableStreamDefaultReader", "ReadableStreamBYOBReader"],
  ...["WritableStreamDefaultWriter", "TransformStreamDefaultController"],
];
/** The host loads these at its start, and creates their instances without reading the global again. */
const PRELOADED_GLOBALS = ["Event", "EventTarget", "Blob", "DOMException", "WebAssembly"];
/** For each global, the classes to which its instances lead, and which no property of it names. */
const RELATED_GLOBALS: Partial<Record<string, string[]>> = {
  AbortController: ["AbortSignal"],
  FormData: ["File"],
  ReadableStream: [
    ...["ReadableStreamDefaultController", "ReadableStreamDefaultReader"],
    ...["ReadableByteStreamController", "ReadableStreamBYOBReader", "ReadableStreamBYOBRequest"],
  ],
  WritableStream: ["WritableStreamDefaultController", "WritableStreamDefaultWriter", "AbortSignal"],
  TransformStream: ["ReadableStream", "WritableStream", "TransformStreamDefaultController"],
  TextEncoderStream: ["TransformStream"],
  TextDecoderStream: ["TransformStream"],
};
/** For each global, an instance of a class that has no name in Node. */
const HIDDEN_INSTANCES: Partial<Record<string, () => unknown>> = {
  Blob: () => findNativeHandle(new Blob([])),
  FormData: () => new FormData().entries(),
  ReadableStream: () => new ReadableStream().values(),
  // The decoder of UTF-8 has no handle.
  TextDecoder: () => findNativeHandle(new TextDecoder("utf-16le")),
  URLSearchParams: () => new URLSearchParams().entries(),
};

function findNativeHandle(instance: object): unknown {
  const key = Reflect.ownKeys(instance).find((key) => /^Symbol\((kH|h)andle\)$/.test(String(key)));
  return key && Reflect.get(instance, key);
}

/** Replaces `AbortSignal.any`, which follows its sources through weak references. */
export function followSignals(signals: AbortSignal[]): AbortSignal {
  const controller = new AbortController();
  for (const signal of signals) {
    if (signal.aborted) controller.abort(signal.reason);
    else signal.addEventListener("abort", () => controller.abort(signal.reason));
  }
  return controller.signal;
}

function patchAbortSignal(): void {
  AbortSignal.timeout = (millis) => {
    const controller = new AbortController();
    const error = new DOMException("The operation was aborted due to timeout", "TimeoutError");
    const { isBrowser, timers } = getActiveRealm();
    const abort = () => controller.abort(error);
    if (!isBrowser || !(millis > MAX_DELAY_MILLIS)) timers.functions.setTimeout(abort, millis);
    else if (Number.isSafeInteger(millis * 1000))
      timers.startPreciseTimer("AbortSignal.timeout", abort, millis * 1000);
    return controller.signal;
  };
  AbortSignal.any = followSignals;
}

/** Node's readers of a `Blob` may complete in a later turn of the event loop. */
function patchBlob(): void {
  const readBuffer = Reflect.get(Blob.prototype, "arrayBuffer");
  const sliceBlob = Reflect.get(Blob.prototype, "slice");
  async function readBytes(blob: Blob): Promise<Uint8Array<ArrayBuffer>> {
    blobReadChecks.get(blob)?.();
    const { completionDelays, isBrowser, runtime } = getActiveRealm();
    const buffer = await runtime.tasks.sequenceOperation(readBuffer.call(blob));
    // A browser keeps the content in another process.
    if (isBrowser)
      await new Promise<void>((resolve) => completionDelays.delayOrderedCallback("Blob", resolve));
    return new Uint8Array(buffer);
  }
  const methods: Record<string, (this: Blob) => unknown> = {
    arrayBuffer() {
      return readBytes(this).then((bytes) => bytes.buffer);
    },
    bytes() {
      return readBytes(this);
    },
    text() {
      return readBytes(this).then((bytes) => new TextDecoder().decode(bytes));
    },
    slice(...parameters: Parameters<Blob["slice"]>) {
      return inheritReadChecks(sliceBlob.apply(this, parameters), [this]);
    },
    stream() {
      const pull = async (controller: ReadableStreamDefaultController): Promise<void> => {
        controller.enqueue(await readBytes(this));
        controller.close();
      };
      return new ReadableStream({ pull });
    },
  };
  const constructor = new Proxy(Blob, {
    construct: (target, parameters, newTarget): object =>
      inheritReadChecks(Reflect.construct(target, parameters, newTarget) as object, parameters[0]),
  });
  Object.assign(Blob.prototype, methods, { constructor });
  Reflect.set(globalThis, "Blob", constructor);
}

/** Node formats an event with a private field that has the real time. */
function patchEvent(): void {
  Object.defineProperty(Event.prototype, "timeStamp", {
    get: () => getActiveRuntime().elapsedMicros / 1000,
  });
  function formatEvent(this: Event, depth: number, options: InspectOptions): string {
    const { constructor, type, defaultPrevented, cancelable, timeStamp } = this;
    const fields = { type, defaultPrevented, cancelable, timeStamp };
    return depth < 0 ? constructor.name : `${constructor.name} ${inspect(fields, options)}`;
  }
  Reflect.set(Event.prototype, inspect.custom, formatEvent);
  // The events of IndexedDB have a class of their own in each realm.
  Object.defineProperty(Event, Symbol.hasInstance, {
    value(this: unknown, value: unknown): boolean {
      return (
        Function.prototype[Symbol.hasInstance].call(this, value) ||
        (this === Event && Symbol.for("syncsim.isEvent") in (Object(value) as object))
      );
    },
  });
}

/** The characters of the bytes 0x80 to 0x9f in windows-1252. */
const WINDOWS_1252_CHARACTERS = "€\x81‚ƒ„…†‡ˆ‰Š‹Œ\x8dŽ\x8f\x90‘’“”•–—˜™š›œ\x9džŸ";

/** `latin1` and `ascii` are labels of windows-1252, which some versions of Node decode as ISO 8859-1. */
function patchTextDecoder(): void {
  const decodeBytes = Reflect.get(TextDecoder.prototype, "decode");
  TextDecoder.prototype.decode = function decode(...parameters) {
    const text = decodeBytes.apply(this, parameters);
    if (this.encoding !== "windows-1252") return text;
    return text.replace(/[\x80-\x9f]/g, (character) =>
      WINDOWS_1252_CHARACTERS.charAt(character.charCodeAt(0) - 0x80),
    );
  };
}

/** The patches that make Node load a module, and the globals that need each. */
const pendingPatches = new Map<() => void, string[]>([
  [patchAbortSignal, ["AbortSignal"]],
  [patchFile, ["File", "FormData"]],
  [patchFormData, ["FormData"]],
]);
let areStreamsPrepared = false;
let pooledBufferClass: object | undefined;

/** Returns the global `name` of Node, with its nondeterministic methods replaced. */
export function loadSharedGlobal(name: string): unknown {
  return name === "Buffer" ? pooledBufferClass : Reflect.get(globalThis, name);
}

function guardGlobal(name: string): void {
  for (const [applyPatch, names] of pendingPatches) {
    if (names.includes(name) && pendingPatches.delete(applyPatch)) applyPatch();
  }
  for (const shared of [name, ...(RELATED_GLOBALS[name] ?? [])])
    guardNodeExport(loadSharedGlobal(shared), shared);
  const instance = HIDDEN_INSTANCES[name]?.();
  if (instance) guardPrototype(instance);
}

/** The host too hands out instances, so its own first use of the global `name` must patch and guard it. */
function guardGlobalOnFirstUse(name: string): void {
  const descriptor = Object.getOwnPropertyDescriptor(globalThis, name) ?? {};
  defineLazily(globalThis, name, () =>
    changeHostObjects(() => {
      Object.defineProperty(globalThis, name, descriptor);
      guardGlobal(name);
      return loadSharedGlobal(name);
    }),
  );
}

/** Patches and guards what all nodes take from Node. Call it once, before the first realm is created. */
export function prepareSharedGlobals(): void {
  patchSharedGlobals();
  for (const name of LAZY_GLOBALS)
    if (!PRELOADED_GLOBALS.includes(name)) guardGlobalOnFirstUse(name);
  changeHostObjects(() => {
    interceptModuleLoads();
    for (const name of [...BINARY_CLASSES, ...EAGER_GLOBALS, ...PRELOADED_GLOBALS])
      guardGlobal(name);
    // `process` is an instance.
    guardNodeExport(EventEmitter, "EventEmitter");
    guardHostSetting({
      getValue: () => EventEmitter.defaultMaxListeners,
      setValue: (count) => (EventEmitter.defaultMaxListeners = count as number),
    });
    guardHostObject(inspect.defaultOptions, "inspect.defaultOptions");
  });
}

/** Loads, patches and guards the globals that would otherwise wait for their first use. */
export function loadLazyGlobals(includesFormData: boolean): void {
  // It loads all of Node's `fetch`, which takes longer than the others together.
  for (const name of LAZY_GLOBALS)
    if (includesFormData || name !== "FormData") loadSharedGlobal(name);
}

/** Replaces the clocks, the randomness and the properties of the machine that shared code uses. */
function patchSharedGlobals(): void {
  pooledBufferClass = createPooledBufferClass();
  Math.random = () => getActiveRuntime().random.generateFloat();
  // `path.resolve` and `url.pathToFileURL` call it.
  process.cwd = () => "/";
  URL.createObjectURL = () => `blob:nodedata:${getActiveRealm().webCrypto.randomUUID()}`;
  replaceWallClock(globalThis, getActiveRuntime);
  prepareRecentBuiltins();
  patchBlob();
  adoptResults(URLSearchParams.prototype, "getAll");
  adoptResults(Buffer.prototype as object, "toJSON");
  adoptResults(querystring, "parse");
  patchEvent();
  patchTextDecoder();
  discountInitialMemories();
}

/** Defines a writable property whose first value is computed on first use. */
export function defineLazily(target: object, name: string, createValue: () => unknown): void {
  const set = (value: unknown): unknown => {
    Object.defineProperty(getPropertyOwner(target, name), name, {
      value,
      writable: true,
      configurable: true,
    });
    return value;
  };
  const descriptor = { get: () => set(createValue()), set, configurable: true };
  Object.defineProperty(getPropertyOwner(target, name), name, descriptor);
}

export function installSharedGlobals(global: object): void {
  for (const name of [...BINARY_CLASSES, ...EAGER_GLOBALS]) {
    Reflect.set(global, name, loadSharedGlobal(name));
  }
  for (const name of LAZY_GLOBALS) defineLazily(global, name, () => loadSharedGlobal(name));
}

/** Call it before the first use of Node's streams, which an execution loads only if it needs them. */
export function prepareStreams(): void {
  if (areStreamsPrepared) return;
  areStreamsPrepared = true;
  changeHostObjects(() => {
    const stream = guardNodeExport(process.getBuiltinModule("node:stream"), "stream");
    // Node 20 has 16 KiB, and the limit decides when a write reports backpressure.
    stream.setDefaultHighWaterMark(false, 64 << 10);
    for (const isObjectMode of [false, true]) {
      guardHostSetting({
        getValue: () => stream.getDefaultHighWaterMark(isObjectMode),
        setValue: (limit) => stream.setDefaultHighWaterMark(isObjectMode, limit as number),
      });
    }
  });
}
