/**
 * The structured clone algorithm. Node's own creates objects of the host's realm, and what it does
 * with a `File`, a `DOMException` or a `URL` depends on its version.
 */

import { types } from "node:util";

import { blobReadChecks } from "./blob-read-checks.js";

type Global = typeof globalThis;
type ViewClass = new (buffer: unknown, byteOffset: number, length: number) => object;

const ERROR_NAMES = [
  "EvalError",
  "RangeError",
  "ReferenceError",
  "SyntaxError",
  "TypeError",
  "URIError",
] as const;
/** The tags of the platform objects that Node copies correctly in every version. */
const NATIVE_TAGS = /^(Blob|CryptoKey|KeyObject|SharedArrayBuffer|WebAssembly\.Module)$/;
const UNCLONABLE_TAGS =
  /^(Promise|Symbol|Weak(Map|Set)|(Async)?Generator|.* Iterator|Intl\..*|IDB.*)$/;

/** The proxies that stand for an ordinary object of the platform. */
export const clonableProxies = new WeakSet<object>();

function createCloneError(subject: string): DOMException {
  return new DOMException(`${subject} could not be cloned.`, "DataCloneError");
}

/** Only the `Object.prototype` of a realm has no prototype itself. */
function isPlainObject(source: object): boolean {
  const prototype = Object.getPrototypeOf(source) as object | null;
  return (
    prototype !== null &&
    Object.getPrototypeOf(prototype) === null &&
    !(Symbol.toStringTag in source)
  );
}

/** Node's own function is slow, and is needed only for a buffer that is resizable or may be detached. */
function cloneBuffer(source: ArrayBuffer): ArrayBuffer {
  if (source.byteLength === 0 || Reflect.get(source, "resizable")) return structuredClone(source);
  return new Uint8Array(new Uint8Array(source)).buffer;
}

class Cloner {
  readonly #copies = new Map<object, object>();

  constructor(private readonly global: Global) {}

  cloneValue(value: unknown): unknown {
    if (typeof value === "function" || typeof value === "symbol")
      throw createCloneError(`A ${typeof value}`);
    if (typeof value !== "object" || value === null) return value;
    return this.#copies.get(value) ?? this.#cloneObject(value);
  }

  #cloneObject(source: object): object {
    const { global } = this;
    if (types.isProxy(source) && !clonableProxies.has(source)) throw createCloneError("A proxy");
    if (Array.isArray(source)) return this.#copyProperties(source, new global.Array(source.length));
    if (ArrayBuffer.isView(source)) return this.#register(source, this.#cloneView(source));
    if (isPlainObject(source)) return this.#copyProperties(source, new global.Object());
    if (types.isMap(source)) {
      const copy = this.#register(source, new global.Map());
      for (const [key, value] of [...source])
        copy.set(this.cloneValue(key), this.cloneValue(value));
      return copy;
    }
    if (types.isSet(source)) {
      const copy = this.#register(source, new global.Set());
      for (const member of [...source]) copy.add(this.cloneValue(member));
      return copy;
    }
    const leaf = this.#cloneBuiltin(source) ?? clonePlatformObject(source);
    const checkBlob = blobReadChecks.get(source);
    if (leaf && checkBlob) blobReadChecks.set(leaf, checkBlob);
    if (leaf) return this.#register(source, leaf);
    if (types.isNativeError(source)) return this.#cloneError(source);
    return this.#copyProperties(source, new global.Object());
  }

  #cloneBuiltin(source: object): object | undefined {
    const { global } = this;
    if (types.isDate(source)) return new global.Date(Date.prototype.getTime.call(source));
    if (types.isRegExp(source)) return new global.RegExp(source.source, source.flags);
    if (types.isBoxedPrimitive(source) && !types.isSymbolObject(source)) {
      return global.Object(source.valueOf()) as object;
    }
    if (types.isArrayBuffer(source)) return cloneBuffer(source);
    return undefined;
  }

  #cloneView(source: ArrayBufferView): object {
    const View = Reflect.get(
      globalThis,
      Reflect.get(source, Symbol.toStringTag) as string,
    ) as ViewClass;
    const buffer = this.cloneValue(source.buffer);
    return new View(
      buffer,
      source.byteOffset,
      "length" in source ? (source.length as number) : source.byteLength,
    );
  }

  #cloneError(source: Error): Error {
    const className = ERROR_NAMES.find((name) => name === source.name) ?? "Error";
    const copy = this.#register(source, new this.global[className]());
    for (const key of ["message", "stack", "cause"] as const) {
      if (!Object.hasOwn(source, key)) continue;
      const value = this.cloneValue(source[key]);
      Object.defineProperty(copy, key, { value, writable: true, configurable: true });
    }
    return copy;
  }

  #copyProperties(source: object, copy: object): object {
    this.#register(source, copy);
    for (const key of Object.keys(source)) {
      const value = this.cloneValue((source as Record<string, unknown>)[key]);
      // An assignment would call an inherited setter, such as that of `__proto__`.
      if (key in copy) {
        Object.defineProperty(copy, key, {
          value,
          writable: true,
          enumerable: true,
          configurable: true,
        });
      } else {
        (copy as Record<string, unknown>)[key] = value;
      }
    }
    return copy;
  }

  #register<Copy extends object>(source: object, copy: Copy): Copy {
    this.#copies.set(source, copy);
    return copy;
  }
}

/** Returns nothing for an ordinary object, which may have a tag too. */
function clonePlatformObject(source: object): object | undefined {
  const tag: unknown = Reflect.get(source, Symbol.toStringTag);
  // Ports and file handles have an accessor that decides whether they may be copied.
  if (typeof tag !== "string" || Object.keys(source).some((key) => key.startsWith("syncsim")))
    return undefined;
  if (source instanceof DOMException) return new DOMException(source.message, source.name);
  if (source instanceof File) {
    return new File([source], source.name, {
      type: source.type,
      lastModified: source.lastModified,
    });
  }
  if (NATIVE_TAGS.test(tag)) return structuredClone(source);
  // Only the host's objects are instances of its `Object`.
  if (UNCLONABLE_TAGS.test(tag) || source instanceof Object) throw createCloneError(`A ${tag}`);
  return undefined;
}

/** Returns a copy of `value` that consists of objects of `global`, and detaches the buffers in `transfer`. */
export function cloneValue<Value>(
  global: Global,
  value: Value,
  transfer?: Iterable<unknown>,
): Value {
  if (transfer === undefined) {
    const isImmutable = typeof value === "string" || typeof value === "number";
    return isImmutable ? value : (new Cloner(global).cloneValue(value) as Value);
  }
  const buffers = [...transfer];
  if (!buffers.every(types.isArrayBuffer) || new Set(buffers).size < buffers.length) {
    throw createCloneError("A transfer list with anything but distinct buffers and ports");
  }
  const copy = new Cloner(global).cloneValue(value) as Value;
  // Without a transfer list, every version of Node throws for a detached buffer.
  for (const buffer of buffers) if (buffer.byteLength === 0) structuredClone(buffer);
  if (buffers.length > 0) structuredClone(undefined, { transfer: buffers });
  return copy;
}
