/**
 * The text of keys and values on the disk. Equal values have equal texts, which V8's own serializer
 * does not promise: its output depends on how the optimizer has represented a number or a string.
 */

import { types } from "node:util";

import { parse, stringify } from "devalue";
import type { Key, StoredRecord } from "fake-indexeddb:internals";

import { getActiveRuntime } from "../../runtime.js";
import { loadSharedGlobal } from "../../web/shared.js";

/** The writes of one commit, by their key on the disk. An undefined value deletes its key. */
export type Batch = Map<string, string | undefined>;
/** The same before the encoding of its records. */
export type RecordBatch = Map<string, StoredRecord | string | undefined>;

const ERROR_CLASSES = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];

function tagKey(key: Key): unknown {
  if (typeof key === "string") return key;
  if (typeof key === "number") return { number: String(key) };
  if (Array.isArray(key)) return key.map(tagKey);
  if (key instanceof ArrayBuffer) return { bytes: Buffer.from(key).toString("hex") };
  return { date: key.getTime() };
}

/** Returns a copy of an array of strings and numbers, and nothing for any other `value`. */
export function copyFlatKey(value: unknown, arrayClass: ArrayConstructor): Key[] | undefined {
  if (!Array.isArray(value)) return undefined;
  const key = new arrayClass<Key>();
  for (let index = 0; index < value.length; index++) {
    // The library reads the element again, so a getter must not run here.
    const element: unknown = Object.getOwnPropertyDescriptor(value, index)?.value;
    if (typeof element !== "string" && (typeof element !== "number" || Number.isNaN(element)))
      return undefined;
    key.push(element);
  }
  return key;
}

export function encodeKey(key: Key): string {
  return typeof key === "number" ? `{"number":"${key}"}` : JSON.stringify(tagKey(key));
}

type BlobFields = [content: Uint8Array, type: string, name?: string, lastModified?: number];

const REVIVERS = {
  Blob: ([content, type, name, lastModified]: BlobFields) =>
    name === undefined
      ? new Blob([content], { type })
      : new (loadSharedGlobal("File") as typeof File)([content], name, { type, lastModified }),
  Error: ([name, message]: [string, string]) =>
    new (ERROR_CLASSES.find((errorClass) => errorClass.name === name) ?? Error)(message),
};

export function decodeRecord(text: string): StoredRecord {
  const [key, value] = parse(text, REVIVERS) as [Key, unknown];
  return { key, value };
}

/** The contents of the blobs in a batch. One that has not been read yet is undefined. */
export type BlobContents = Map<Blob, Uint8Array | undefined>;

/** Returns the texts of `records`. They are incomplete if this call adds a blob to `contents`. */
export function encodeRecords(records: RecordBatch, contents: BlobContents): Batch {
  const reduceBlob = (blob: unknown) => {
    if (typeof blob !== "object" || !(blob instanceof Blob)) return false;
    const { type, name, lastModified }: Partial<File> = blob;
    contents.set(blob, contents.get(blob));
    return [contents.get(blob), type, name, lastModified];
  };
  const reduceError = (error: unknown) =>
    typeof error === "object" && isError(error) && [error.name, error.message];
  const reducers = { Blob: reduceBlob, Error: reduceError };
  const batch: Batch = new Map();
  try {
    for (const [diskKey, record] of records) {
      const isRecord = typeof record === "object";
      batch.set(diskKey, isRecord ? stringify([record.key, record.value], reducers) : record);
    }
  } catch (error) {
    const subject = `a value in IndexedDB (${(error as Error).message})`;
    getActiveRuntime().rejectUnsupported(subject, "store it as bytes");
  }
  return batch;
}

function isError(value: object | null): value is Error {
  if (value === null || Array.isArray(value) || !("message" in value)) return false;
  return types.isNativeError(value) || value instanceof Error;
}
