/**
 * The records of a store or an index in the order of their keys. It replaces the search tree of
 * `fake-indexeddb`, whose recursive generators cost more than all the rest of a query. All realms
 * share its optimized code.
 */

import type { Key, StoredRecord } from "fake-indexeddb:internals";

interface KeyRange {
  lower?: Key;
  upper?: Key;
  lowerOpen?: boolean;
  upperOpen?: boolean;
}

/** Numbers are less than dates, and those are less than strings, buffers and arrays. */
function getTypeRank(key: Key): number {
  if (typeof key === "string") return 2;
  if (typeof key === "number") return 0;
  if (Array.isArray(key)) return 4;
  return key instanceof ArrayBuffer ? 3 : 1;
}

function compareArrays(left: Key[], right: Key[]): number {
  for (let index = 0; index < left.length && index < right.length; index++) {
    const order = compareKeys(left[index] as Key, right[index] as Key);
    if (order !== 0) return order;
  }
  return left.length - right.length;
}

function compareKeys(left: Key, right: Key): number {
  if (left === right) return 0;
  const rank = getTypeRank(left);
  if (rank !== getTypeRank(right)) return rank - getTypeRank(right);
  if (typeof left !== "object") return left < (right as typeof left) ? -1 : 1;
  if (Array.isArray(left)) return compareArrays(left, right as Key[]);
  if (left instanceof ArrayBuffer) {
    return Buffer.compare(new Uint8Array(left), new Uint8Array(right as ArrayBuffer));
  }
  return left.getTime() - (right as Date).getTime();
}

/** It yields `records` from the index `start` until before `end`, which may be less than `start`. */
class RecordIterator {
  constructor(
    private readonly records: StoredRecord[],
    private start: number,
    private readonly end: number,
  ) {}

  next(): IteratorResult<StoredRecord, undefined> {
    if (this.start === this.end) return { value: undefined, done: true };
    const value = this.records[this.start] as StoredRecord;
    this.start += this.start < this.end ? 1 : -1;
    return { value, done: false };
  }

  [Symbol.iterator](): this {
    return this;
  }
}

/** The library determines the names of the public methods. It changes no store while it iterates. */
export class SortedRecords {
  readonly #records: StoredRecord[] = [];
  readonly #hasUniqueKeys: boolean;

  /** Without unique keys, the values are the primary keys of an index, and order equal keys. */
  constructor(hasUniqueKeys: boolean) {
    this.#hasUniqueKeys = hasUniqueKeys;
  }

  size(): number {
    return this.#records.length;
  }

  get(record: StoredRecord): StoredRecord | undefined {
    return this.#findEqual(this.#findPosition(record), record);
  }

  /** Returns the record that `record` replaces. */
  put(record: StoredRecord, noOverwrite = false): StoredRecord | undefined {
    const index = this.#findPosition(record);
    const oldRecord = this.#findEqual(index, record);
    if (oldRecord && noOverwrite) {
      throw new DOMException("Key already exists in the object store.", "ConstraintError");
    }
    if (oldRecord || index === this.#records.length) this.#records[index] = record;
    else this.#records.splice(index, 0, record);
    return oldRecord;
  }

  delete(record: StoredRecord): void {
    const index = this.#findPosition(record);
    if (!this.#findEqual(index, record)) return;
    // A range is deleted in ascending order, and V8 removes a first element without moving the others.
    if (index === 0) this.#records.shift();
    else this.#records.splice(index, 1);
  }

  getAllRecords(isDescending = false): RecordIterator {
    return this.getRecords({}, isDescending);
  }

  getRecords(
    { lower, upper, lowerOpen, upperOpen }: KeyRange,
    isDescending = false,
  ): RecordIterator {
    const records = this.#records;
    const start = lower === undefined ? 0 : this.#countRecordsBefore(lower, Boolean(lowerOpen));
    const limit =
      upper === undefined ? records.length : this.#countRecordsBefore(upper, !upperOpen);
    const end = Math.max(start, limit);
    return isDescending
      ? new RecordIterator(records, end - 1, start - 1)
      : new RecordIterator(records, start, end);
  }

  #compareRecords(left: StoredRecord, right: StoredRecord): number {
    const order = compareKeys(left.key, right.key);
    return order !== 0 || this.#hasUniqueKeys
      ? order
      : compareKeys(left.value as Key, right.value as Key);
  }

  #findEqual(index: number, record: StoredRecord): StoredRecord | undefined {
    const candidate = this.#records[index];
    return candidate && this.#compareRecords(candidate, record) === 0 ? candidate : undefined;
  }

  #findPosition(record: StoredRecord): number {
    return this.#findPartitionPoint((other) => this.#compareRecords(other, record) < 0);
  }

  #countRecordsBefore(key: Key, includesEqual: boolean): number {
    return this.#findPartitionPoint(
      (other) => compareKeys(other.key, key) < (includesEqual ? 1 : 0),
    );
  }

  /** Returns the index of the first record for which `isBefore` is false. */
  #findPartitionPoint(isBefore: (record: StoredRecord) => boolean): number {
    let low = 0;
    let high = this.#records.length;
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (isBefore(this.#records[middle] as StoredRecord)) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
