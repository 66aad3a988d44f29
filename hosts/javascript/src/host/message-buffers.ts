/** The fields of the binary messages that `protocol/binary/field.rs` of the runner describes. */

import { HEADER_BYTES, MARKER, type Payload } from "./protocol.js";

const INITIAL_BYTES = 1 << 18;
const LENGTH_BYTES = 4;
const NUMBER_BYTES = 8;
/** Shorter text reserves three bytes for each UTF-16 code unit, which saves counting its bytes. */
const MAX_UNCOUNTED_LENGTH = 1 << 20;

class MessageBuffer {
  bytes = Buffer.alloc(INITIAL_BYTES);
  offset = HEADER_BYTES;
  protected view = new DataView(this.bytes.buffer);

  /** Makes room for `byteCount` bytes after `offset`. */
  reserveBytes(byteCount: number): void {
    if (this.offset + byteCount <= this.bytes.length) return;
    const bytes = Buffer.alloc(Math.max(this.offset + byteCount, this.bytes.length * 2));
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
    return start === this.offset ? "" : this.bytes.toString(undefined, start, this.offset);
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

  /** Appends to the payload that is the last field. */
  extendPayload(payload: Payload): this {
    if (typeof payload === "string") {
      const { length } = payload;
      this.reserveBytes(length < MAX_UNCOUNTED_LENGTH ? length * 3 : Buffer.byteLength(payload));
      this.offset += this.bytes.write(payload, this.offset);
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
}
