/**
 * The engine's `Buffer`. As in Node, a small one is a slice of a pool, which code that ignores
 * `byteOffset` gets wrong. Each node has its own pool, and Node's own code uses none.
 */

import { types } from "node:util";

import { getActiveRuntime, type Runtime } from "../runtime.js";

const POOL_BYTES = 8192;
const ALIGNMENT_BYTES = 8;

/** A UTF-16 code unit has at most three bytes. */
const scratchBuffer = Buffer.alloc((POOL_BYTES / 2) * 3);
const pools = new WeakMap<Runtime, { bytes: ArrayBuffer; offset: number }>();

/** Returns true if Node takes a buffer of `byteCount` bytes from its pool. */
function isPooled(byteCount: number): boolean {
  return Number.isInteger(byteCount) && byteCount > 0 && byteCount < POOL_BYTES / 2;
}

/** Returns the next `byteCount` bytes of the running node's pool. */
function allocateFromPool(byteCount: number): Buffer {
  const runtime = getActiveRuntime();
  let pool = pools.get(runtime);
  if (!pool || pool.offset + byteCount > POOL_BYTES) {
    pool = { bytes: new ArrayBuffer(POOL_BYTES), offset: 0 };
    pools.set(runtime, pool);
  }
  const pooled = Buffer.from(pool.bytes, pool.offset, byteCount);
  pool.offset += Math.ceil(byteCount / ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
  return pooled;
}

function copyToPool(bytes: Uint8Array): Buffer {
  const pooled = allocateFromPool(bytes.length);
  pooled.set(bytes);
  return pooled;
}

export function moveToPool(buffer: Buffer): Buffer {
  return isPooled(buffer.length) ? copyToPool(buffer) : buffer;
}

/** Bytes and text skip the intermediate `ArrayBuffer`, which costs more than the copy. */
function createBuffer(...parameters: unknown[]): Buffer {
  const source = parameters[0];
  const encoding = parameters[1] ?? "utf8";
  if (source instanceof Uint8Array && isPooled(source.length)) return copyToPool(source);
  if (
    typeof source === "string" &&
    isPooled(source.length) &&
    (encoding === "utf8" || encoding === "base64")
  ) {
    const byteCount = scratchBuffer.write(source, encoding);
    if (isPooled(byteCount)) return copyToPool(new Uint8Array(scratchBuffer.buffer, 0, byteCount));
  }
  const buffer = (Buffer.from as (...parameters: unknown[]) => Buffer)(...parameters);
  return types.isAnyArrayBuffer(source) ? buffer : moveToPool(buffer);
}

/** Disables Node's own pool, and returns a class with the same instances as Node's `Buffer`. */
export function createPooledBufferClass(): object {
  // A pool of the process would expose other nodes' data through the `buffer` property.
  Buffer.poolSize = 0;
  function PooledBuffer(source: unknown, ...rest: unknown[]): Buffer {
    return typeof source === "number" ? Buffer.alloc(source) : createBuffer(source, ...rest);
  }
  Object.setPrototypeOf(PooledBuffer, Uint8Array);
  Object.defineProperties(PooledBuffer, Object.getOwnPropertyDescriptors(Buffer));
  Reflect.set(Buffer.prototype as object, "constructor", PooledBuffer);
  return Object.assign(PooledBuffer, {
    poolSize: POOL_BYTES,
    from: createBuffer,
    allocUnsafe: (size: number) =>
      isPooled(size) ? allocateFromPool(size) : moveToPool(Buffer.alloc(size)),
    concat: (list: Uint8Array[], length?: number) => moveToPool(Buffer.concat(list, length)),
  });
}
