/**
 * The engine's `Buffer`. As in Node, a small one is a slice of a pool, which code that ignores
 * `byteOffset` gets wrong. Each node has its own pool, and Node's own code uses none.
 */

import { types } from "node:util";

import { getActiveRuntime, type Runtime } from "../runtime.js";

const POOL_BYTES = 8192;
const ALIGNMENT_BYTES = 8;

const pools = new WeakMap<Runtime, { bytes: ArrayBuffer; offset: number }>();

/** Returns a copy of `buffer` in the running node's pool, or `buffer` if Node would not pool it. */
function moveToPool(buffer: Buffer): Buffer {
  if (buffer.length === 0 || buffer.length >= POOL_BYTES / 2) return buffer;
  const runtime = getActiveRuntime();
  let pool = pools.get(runtime);
  if (!pool || pool.offset + buffer.length > POOL_BYTES) {
    pool = { bytes: new ArrayBuffer(POOL_BYTES), offset: 0 };
    pools.set(runtime, pool);
  }
  const pooled = Buffer.from(pool.bytes, pool.offset, buffer.length);
  pooled.set(buffer);
  pool.offset += Math.ceil(buffer.length / ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
  return pooled;
}

function createBuffer(...parameters: unknown[]): Buffer {
  const buffer = (Buffer.from as (...parameters: unknown[]) => Buffer)(...parameters);
  return types.isAnyArrayBuffer(parameters[0]) ? buffer : moveToPool(buffer);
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
    allocUnsafe: (size: number) => moveToPool(Buffer.alloc(size)),
    concat: (list: Uint8Array[], length?: number) => moveToPool(Buffer.concat(list, length)),
  });
}
