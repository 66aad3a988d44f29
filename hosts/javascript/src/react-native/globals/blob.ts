/** React Native's `Blob`, which only a `FileReader` can read, and which takes no bytes from JavaScript. */

import { device, hostGlobals, runOnThread } from "../device.js";
import { defineGlobal } from "./host-scope.js";

const { Buffer } = hostGlobals;
const READY_STATES = { EMPTY: 0, LOADING: 1, DONE: 2 };
const contents = new WeakMap<object, Buffer>();

export function findBlobContent(value: unknown): Buffer | undefined {
  return contents.get(value as object);
}

export function createBlob(content: Buffer, type: string): Blob {
  const blob = new Blob([], { type });
  contents.set(blob, content);
  return blob;
}

function convertPart(part: unknown): Buffer {
  if (part instanceof ArrayBuffer || ArrayBuffer.isView(part))
    throw new Error("Creating blobs from 'ArrayBuffer' and 'ArrayBufferView' are not supported");
  return findBlobContent(part) ?? Buffer.from(String(part));
}

function readContent(blob: Blob): Buffer {
  const content = contents.get(blob);
  if (!content) throw new Error("Blob has been closed and is no longer available");
  return content;
}

class Blob {
  readonly type: string;

  constructor(parts: unknown[] = [], options?: { type?: string }) {
    this.type = options?.type ?? "";
    contents.set(this, Buffer.concat(parts.map(convertPart)));
  }

  get size(): number {
    return readContent(this).length;
  }

  slice(start?: number, end?: number, type = ""): Blob {
    return createBlob(readContent(this).subarray(start, end), type);
  }

  close(): void {
    contents.delete(this);
  }
}

class FileReader extends hostGlobals.EventTarget {
  readyState = READY_STATES.EMPTY;
  result: unknown = null;
  error: unknown = null;
  #isAborted = false;

  readAsArrayBuffer(blob: Blob): void {
    this.#startRead(blob, (content) => new Uint8Array(content).buffer);
  }

  readAsText(blob: Blob, encoding = "utf-8"): void {
    const decoder = new hostGlobals.TextDecoder(encoding, { ignoreBOM: true });
    this.#startRead(blob, (content) => decoder.decode(content));
  }

  readAsDataURL(blob: Blob): void {
    const type = blob.type || "application/octet-stream";
    this.#startRead(blob, (content) => `data:${type};base64,${content.toString("base64")}`);
  }

  abort(): void {
    this.#isAborted = true;
    if (this.readyState === READY_STATES.LOADING) this.#finishRead("abort");
  }

  #startRead(blob: Blob, convertContent: (content: Buffer) => unknown): void {
    const content = readContent(blob);
    this.#isAborted = false;
    this.readyState = READY_STATES.LOADING;
    void runOnThread("FileReader", () => convertContent(content)).then((result) => {
      if (this.#isAborted) return;
      this.result = result;
      this.#finishRead("load");
    });
  }

  #finishRead(outcome: "abort" | "load"): void {
    this.readyState = READY_STATES.DONE;
    for (const type of [outcome, "loadend"]) {
      const handler = Reflect.get(this, `on${type}`) as ((event: Event) => void) | undefined;
      if (handler) this.addEventListener(type, handler, { once: true });
      this.dispatchEvent(new hostGlobals.Event(type));
    }
  }
}

/** `fetch` tests each body against this class, so it cannot be a trap. */
function FormData(): never {
  device.rejectUnsupported("`FormData` of React Native", "send text or bytes");
}

// whatwg-fetch detects these when it is evaluated.
defineGlobal("Blob", Blob);
defineGlobal("FileReader", Object.assign(FileReader, READY_STATES));
defineGlobal("FormData", FormData);
