/**
 * The text of keys and values on the disk. Equal values have equal texts, which V8's own serializer
 * does not promise: its output depends on how the optimizer has represented a number or a string.
 */

import { types } from "node:util";

import { parse, stringify } from "devalue";
import type { Key, StoredRecord } from "fake-indexeddb:internals";

import { getActiveRuntime } from "../../runtime.js";
import { blobReadChecks } from "../../web/blob-read-checks.js";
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
  const key: Key[] = [];
  for (let index = 0; index < value.length; index++) {
    // The library reads the element again, so a getter must not run here.
    const element: unknown = Object.getOwnPropertyDescriptor(value, index)?.value;
    if (typeof element !== "string" && (typeof element !== "number" || Number.isNaN(element)))
      return undefined;
    key.push(element);
  }
  return arrayClass.from(key);
}

export function encodeKey(key: Key): string {
  return typeof key === "number" ? `{"number":"${key}"}` : JSON.stringify(tagKey(key));
}

/** Chromium moves a value of this size into a file. It compresses the value first, which is left out here. */
const MIN_FILE_VALUE_BYTES = 65_536;
const HEADER_PATTERN = /^#(blobs|value) (\w*)\n/;

/** What Chromium would keep in files. */
type FileContent = "blobs" | "value";
/** What a power loss has done to the file of a record. */
export type FileDamage = "incomplete" | "missing";

/** `fileName` is empty until the commit has created the file. */
export function formatHeader(content: FileContent, fileName = ""): string {
  return `#${content} ${fileName}\n`;
}

/** Returns nothing unless `text` is that of a record with a file. */
export function parseHeader(text = "") {
  const match = HEADER_PATTERN.exec(text);
  if (!match) return undefined;
  return {
    content: match[1] as FileContent,
    fileName: match[2],
    body: text.slice(match[0].length),
  };
}

/** The large values of the records whose file is damaged. Their keys and indexes are intact. */
const unreadableValues = new WeakMap<object, FileDamage>();

export function checkValueIsReadable(value: unknown): void {
  const damage = unreadableValues.get(value as object);
  if (damage === "incomplete")
    throw new DOMException("Failed to read large IndexedDB value", "UnknownError");
  if (damage) throw new DOMException("Data lost due to missing file.", "NotReadableError");
}

/** A blob that could not be read at its commit has no `content`. */
type BlobFields = [content: Uint8Array | null, type: string, name?: string, lastModified?: number];

function reviveBlob([content, type, name, lastModified]: BlobFields, damage?: FileDamage): Blob {
  const parts = content ? [content] : [];
  const blob =
    name === undefined
      ? new Blob(parts, { type })
      : new (loadSharedGlobal("File") as typeof File)(parts, name, { type, lastModified });
  if (!content || damage) {
    const errorName = damage === "incomplete" ? "NotReadableError" : "NotFoundError";
    blobReadChecks.set(blob, () => {
      throw new DOMException("The file of the blob could not be read.", errorName);
    });
  }
  return blob;
}

function reviveError([name, message, options]: [string, string, ErrorOptions?]): Error {
  const ErrorClass = ERROR_CLASSES.find((errorClass) => errorClass.name === name) ?? Error;
  return new ErrorClass(message, options);
}

/** Returns nothing unless `array` is one with a named property, which the serializer would omit. */
function reduceArray(array: unknown): [length: number, properties: object] | undefined {
  if (!Array.isArray(array) || /^\d+$/.test(Object.keys(array).at(-1) ?? "0")) return undefined;
  return [array.length, Object.fromEntries(Object.entries(array))];
}

function reviveArray([length, properties]: [number, object]): unknown[] {
  return Object.assign(new Array<unknown>(length), properties);
}

export function decodeRecord(text: string, damage?: FileDamage): StoredRecord {
  const header = parseHeader(text);
  const revivers = {
    Blob: (fields: BlobFields) => reviveBlob(fields, damage),
    Error: reviveError,
    NamedArray: reviveArray,
  };
  const [key, value] = parse(header?.body ?? text, revivers) as [Key, unknown];
  if (!damage || header?.content !== "value") return { key, value };
  const unreadableValue = Object(value) as object;
  unreadableValues.set(unreadableValue, damage);
  return { key, value: unreadableValue };
}

/** The contents of the blobs in a batch: undefined until one has been read, and null if that has failed. */
export type BlobContents = Map<Blob, Uint8Array | null | undefined>;

function encodeRecord({ key, value }: StoredRecord, contents: BlobContents): string {
  const blobs: Blob[] = [];
  let binaryBytes = 0;
  // It is called once for each distinct value.
  const reduceBlob = (blob: unknown) => {
    if (types.isArrayBuffer(blob)) binaryBytes += blob.byteLength;
    if (typeof blob !== "object" || !(blob instanceof Blob)) return false;
    const { type, name, lastModified }: Partial<File> = blob;
    blobs.push(blob);
    contents.set(blob, contents.get(blob));
    return [contents.get(blob), type, name, lastModified];
  };
  const reduceError = (error: unknown) =>
    typeof error === "object" &&
    isError(error) && [
      error.name,
      error.message,
      ...("cause" in error ? [{ cause: error.cause }] : []),
    ];
  const text = stringify([key, value], {
    Blob: reduceBlob,
    Error: reduceError,
    NamedArray: reduceArray,
  });
  // Base64 adds a third to binary data, and a blob is no part of its value.
  const blobBytes = blobs.reduce((sum, blob) => sum + (contents.get(blob)?.length ?? 0), 0);
  const valueBytes = Buffer.byteLength(text) - binaryBytes / 3 - blobBytes;
  if (valueBytes >= MIN_FILE_VALUE_BYTES) return formatHeader("value") + text;
  return blobs.length > 0 ? formatHeader("blobs") + text : text;
}

/** Returns the texts of `records`. They are incomplete if this call adds a blob to `contents`. */
export function encodeRecords(records: RecordBatch, contents: BlobContents): Batch {
  const batch: Batch = new Map();
  try {
    for (const [diskKey, record] of records) {
      batch.set(diskKey, typeof record === "object" ? encodeRecord(record, contents) : record);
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
