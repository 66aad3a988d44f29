/** The linear memory of SQLite's WebAssembly instance. */

import { hostGlobals } from "../device.js";

const PAGE_BYTES = 1 << 16;
/** The module declares these limits. A page that is never touched costs nothing. */
const MEMORY_LIMITS = { initial: 256, maximum: 32768 };

export class LinearMemory {
  readonly wasmMemory = new hostGlobals.WebAssembly.Memory(MEMORY_LIMITS);
  #bytes = hostGlobals.Buffer.from(this.wasmMemory.buffer);

  /** Any allocation may detach the result. */
  get bytes(): Buffer {
    return this.#bytes;
  }

  /** Returns false if `byteCount` exceeds the limit. */
  growTo(byteCount: number): boolean {
    const pageCount = Math.ceil(byteCount / PAGE_BYTES);
    if (pageCount > MEMORY_LIMITS.maximum) return false;
    this.wasmMemory.grow(pageCount - this.#bytes.length / PAGE_BYTES);
    this.#bytes = hostGlobals.Buffer.from(this.wasmMemory.buffer);
    return true;
  }

  /** Without `byteCount`, the text ends at a zero byte. */
  readText(address: number, byteCount?: number): string {
    const end = byteCount === undefined ? this.#bytes.indexOf(0, address) : address + byteCount;
    return this.#bytes.toString("utf8", address, end);
  }

  copyBytes(address: number, byteCount: number): Uint8Array<ArrayBuffer> {
    return new Uint8Array(this.#bytes.subarray(address, address + byteCount));
  }
}
