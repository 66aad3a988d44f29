/**
 * The text of keys and values on the disk. Equal values have equal texts, which V8's own serializer
 * does not promise: its output depends on how the optimizer has represented a number or a string.
 */

import { parse, stringify } from "devalue";
import type { Key, StoredRecord } from "fake-indexeddb:internals";

const ERROR_CLASSES = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];

function tagKey(key: Key): unknown {
  if (typeof key === "string") return key;
  if (typeof key === "number") return { number: String(key) };
  if (Array.isArray(key)) return key.map(tagKey);
  if (key instanceof ArrayBuffer) return { bytes: Buffer.from(key).toString("hex") };
  return { date: key.getTime() };
}

export function encodeKey(key: Key): string {
  return JSON.stringify(tagKey(key));
}

type BlobFields = [content: Uint8Array, type: string, name?: string, lastModified?: number];

const REVIVERS = {
  Blob: ([content, type, name, lastModified]: BlobFields) =>
    name === undefined
      ? new Blob([content], { type })
      : new File([content], name, { type, lastModified }),
  Error: ([name, message]: [string, string]) =>
    new (ERROR_CLASSES.find((errorClass) => errorClass.name === name) ?? Error)(message),
};

export function decodeRecord(text: string): StoredRecord {
  const [key, value] = parse(text, REVIVERS) as [Key, unknown];
  return { key, value };
}

/** Returns the text of `record`. The content of a blob can only be read asynchronously. */
export async function encodeRecord({ key, value }: StoredRecord): Promise<string> {
  const contents = new Map<Blob, Uint8Array | undefined>();
  const reduceBlob = (blob: unknown) => {
    if (!(blob instanceof Blob)) return false;
    const { type, name, lastModified }: Partial<File> = blob;
    contents.set(blob, contents.get(blob));
    return [contents.get(blob), type, name, lastModified];
  };
  const reducers = {
    Blob: reduceBlob,
    Error: (error: unknown) => error instanceof Error && [error.name, error.message],
  };
  const encode = (): string => {
    try {
      return stringify([key, value], reducers);
    } catch (error) {
      const subject = `a value in IndexedDB (${(error as Error).message})`;
      return syncsimHost.realm.runtime.rejectUnsupported(subject, "store it as bytes");
    }
  };
  const text = encode();
  for (const blob of contents.keys()) contents.set(blob, new Uint8Array(await blob.arrayBuffer()));
  return contents.size > 0 ? encode() : text;
}
