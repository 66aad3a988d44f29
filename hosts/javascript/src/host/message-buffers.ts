/** The fields of the binary messages that `protocol/binary/field.rs` of the runner describes. */

import { HEADER_BYTES, MARKER, type Payload } from "./protocol.js";

const INITIAL_BYTES = 1 << 18;
const LENGTH_BYTES = 4;
const NUMBER_BYTES = 8;
/** Shorter text reserves three bytes for each UTF-16 code unit, which saves counting its bytes. */
const MAX_UNCOUNTED_LENGTH = 1 << 20;
/** A loop copies ASCII text up to this length faster than a call into Node. */
const MAX_LOOP_LENGTH = 48;
const IDENTIFIER_PATTERN = /^\w*$/;

/** `write` and `toString` call these methods after validating their arguments. */
interface Utf8Buffer extends Buffer<ArrayBuffer> {
  utf8Write(text: string, offset: number, maxByteCount: number): number;
  utf8Slice(start: number, end: number): string;
}

/** It avoids `JSON.stringify` for the primitives that need no escaping. */
function formatJson(value: unknown): string {
  if (typeof value === "boolean" || Number.isInteger(value)) return String(value);
  if (typeof value === "string" && IDENTIFIER_PATTERN.test(value)) return `"${value}"`;
  return JSON.stringify([value]).slice(1, -1);
}

class MessageBuffer {
  bytes = Buffer.alloc(HEADER_BYTES) as Utf8Buffer;
  offset = HEADER_BYTES;
  protected view = new DataView(this.bytes.buffer);

  constructor() {
    // V8 would take fields that never changed for constants, and discard code at the first growth.
    this.#growBuffer(INITIAL_BYTES);
  }

  /** Makes room for `byteCount` bytes after `offset`. */
  reserveBytes(byteCount: number): void {
    const end = this.offset + byteCount;
    if (end > this.bytes.length) this.#growBuffer(end);
  }

  #growBuffer(minByteCount: number): void {
    const bytes = Buffer.alloc(Math.max(minByteCount, this.bytes.length * 2)) as Utf8Buffer;
    const view = new DataView(bytes.buffer);
    this.bytes.copy(bytes, 0, 0, this.offset);
    this.bytes = bytes;
    this.view = view;
  }
}

export class MessageReader extends MessageBuffer {
  /** Returns true if the bytes before `offset` are a whole binary message. */
  hasWholeMessage(): boolean {
    return this.offset >= HEADER_BYTES && this.offset === this.view.getUint32(1, true);
  }

  readByte(): number {
    return this.bytes[this.offset++] as number;
  }

  readNumber(): number {
    this.offset += NUMBER_BYTES;
    return this.view.getFloat64(this.offset - NUMBER_BYTES, true);
  }

  /** V8 represents the result as a small integer if it is one, which maps and fields prefer. */
  readId(): number {
    const number = this.readNumber();
    return number === (number | 0) ? number | 0 : number;
  }

  readText(): string {
    const start = this.#skipField();
    return start === this.offset ? "" : this.bytes.utf8Slice(start, this.offset);
  }

  /** The result is the only view of its `ArrayBuffer`. */
  readBytes(): Buffer {
    const start = this.#skipField();
    // `ArrayBuffer.prototype.slice` is slower.
    const copy = Buffer.alloc(this.offset - start);
    copy.set(new Uint8Array(this.view.buffer, start, copy.length));
    return copy;
  }

  /** The values are views of one copy of the message. */
  readEntries(): [key: string, value: Buffer][] {
    const copy = this.bytes.buffer.slice(0, this.view.getUint32(1, true));
    const entries: [string, Buffer][] = [];
    for (let count = this.readId(); count > 0; count--) {
      const key = this.readText();
      const start = this.#skipField();
      entries.push([key, Buffer.from(copy, start, this.offset - start)]);
    }
    return entries;
  }

  /** Returns the start of the field's content. */
  #skipField(): number {
    const start = this.offset + LENGTH_BYTES;
    this.offset = start + this.view.getUint32(this.offset, true);
    return start;
  }
}

export class MessageWriter extends MessageBuffer {
  /** The offset of the length of the latest payload. */
  #payloadOffset = 0;

  writeByte(byte: number): this {
    this.reserveBytes(1);
    this.bytes[this.offset++] = byte;
    return this;
  }

  writeNumber(number: number): this {
    this.reserveBytes(NUMBER_BYTES);
    this.view.setFloat64(this.offset, number, true);
    this.offset += NUMBER_BYTES;
    return this;
  }

  writePayload(payload: Payload): this {
    this.reserveBytes(LENGTH_BYTES);
    this.#payloadOffset = this.offset;
    this.offset += LENGTH_BYTES;
    return this.extendPayload(payload);
  }

  writeJson(value: unknown): this {
    return this.writePayload(formatJson(value));
  }

  /** Appends to the payload that is the last field. */
  extendPayload(payload: Payload): this {
    if (typeof payload === "string") {
      this.offset += this.#copyText(payload);
    } else {
      this.reserveBytes(payload.length);
      if (payload.length > 0) this.bytes.set(payload, this.offset);
      this.offset += payload.length;
    }
    const length = this.offset - this.#payloadOffset - LENGTH_BYTES;
    this.view.setUint32(this.#payloadOffset, length, true);
    return this;
  }

  /** Makes the bytes before `offset` a message. */
  writeHeader(): void {
    this.bytes[0] = MARKER;
    this.view.setUint32(1, this.offset, true);
  }

  /** Encodes `text` at `offset`, and returns the number of its bytes. */
  #copyText(text: string): number {
    const { length } = text;
    const maxByteCount = length < MAX_UNCOUNTED_LENGTH ? length * 3 : Buffer.byteLength(text);
    this.reserveBytes(maxByteCount);
    const { bytes, offset } = this;
    if (length <= MAX_LOOP_LENGTH) {
      let codeBits = 0;
      for (let index = 0; index < length; index++)
        codeBits |= bytes[offset + index] = text.charCodeAt(index);
      if (codeBits < 0x80) return length;
    }
    return bytes.utf8Write(text, offset, maxByteCount);
  }
}
