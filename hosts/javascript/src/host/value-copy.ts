/** A process's copy of its key-value store. */

import { copyBytes, replaceLoneSurrogates, toBuffer } from "./bytes.js";
import type { Payload } from "./protocol.js";

/** Returns the index of the first of the ascending `keys` that is not below `key`. */
function findLowerBound(keys: string[], key: string): number {
  let low = 0;
  let high = keys.length;
  while (low < high) {
    const middle = (low + high) >>> 1;
    if ((keys[middle] as string) < key) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Up to this many changed keys are moved one by one. */
const MAX_SPLICE_COUNT = 4096;

export class ValueCopy {
  /** Text stays a string, which is far cheaper to keep and to return than its bytes. */
  readonly #values: Map<string, Payload>;
  /** Only a scan updates it, so a write does not cost more in a large store. */
  #sortedKeys: string[] = [];
  /** The keys that were added or deleted since, or `undefined` if they are many. */
  #changedKeys: string[] | undefined;

  constructor(entries: Iterable<[key: string, value: Payload]>) {
    this.#values = new Map(entries);
  }

  copyValue(key: string): Uint8Array | undefined {
    const value = this.#values.get(key);
    if (typeof value === "string") return new Uint8Array(Buffer.from(value).buffer);
    return value && copyBytes(value);
  }

  getText(key: string): string | undefined {
    const value = this.#values.get(key);
    if (typeof value === "string") return replaceLoneSurrogates(value);
    return value && (Buffer.isBuffer(value) ? value : toBuffer(value)).toString();
  }

  /** It keeps `value` without copying it. */
  setValue(key: string, value: Payload | null): void {
    const { size } = this.#values;
    if (value === null) this.#values.delete(key);
    else this.#values.set(key, value);
    if (size === this.#values.size) return;
    if ((this.#changedKeys?.push(key) ?? 0) > MAX_SPLICE_COUNT) this.#changedKeys = undefined;
  }

  listKeys(prefix: string): string[] {
    const keys = this.#sortKeys();
    const start = findLowerBound(keys, prefix);
    let end = start;
    while (keys[end]?.startsWith(prefix)) end++;
    return keys.slice(start, end);
  }

  #sortKeys(): string[] {
    if (!this.#changedKeys) this.#sortedKeys = [...this.#values.keys()].sort();
    const keys = this.#sortedKeys;
    for (const key of this.#changedKeys ?? []) {
      const index = findLowerBound(keys, key);
      const isListed = keys[index] === key;
      if (isListed === this.#values.has(key)) continue;
      if (isListed) keys.splice(index, 1);
      else keys.splice(index, 0, key);
    }
    this.#changedKeys = [];
    return keys;
  }
}
