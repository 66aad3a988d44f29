/** Conversions between the binary types that engines pass. */

import { types } from "node:util";

import type { Payload } from "./protocol.js";

/** Returns a string's UTF-8 encoding, or a view of the same memory for any binary type. */
export function toBuffer(data: unknown): Buffer {
  if (typeof data === "string") return Buffer.from(data);
  if (ArrayBuffer.isView(data)) return Buffer.from(data.buffer, data.byteOffset, data.byteLength);
  if (types.isAnyArrayBuffer(data)) return Buffer.from(data);
  const type = Object.prototype.toString.call(data);
  throw new TypeError(`expected a string, an ArrayBuffer or a typed array, but got ${type}`);
}

/** Replaces each lone surrogate, as in a string that was cut inside an emoji. UTF-8 has none. */
export function replaceLoneSurrogates(text: string): string {
  return (text as string & { toWellFormed(): string }).toWellFormed();
}

/** Returns `data` as a payload of the protocol, without copying it. */
export function toPayload(data: unknown): Payload {
  return typeof data === "string" || data instanceof Uint8Array ? data : toBuffer(data);
}

/** Returns the concatenation of `chunks`, which shares the memory of a single one. */
export function joinChunks(chunks: Buffer[]): Buffer {
  return chunks.length === 1 ? (chunks[0] as Buffer) : Buffer.concat(chunks);
}

/** Returns a plain `Uint8Array` that is the only view of its `ArrayBuffer`. */
export function copyBytes(bytes: Uint8Array): Uint8Array<ArrayBuffer> {
  return new Uint8Array(bytes);
}
