/** Writes the frames of a WebSocket client to a byte stream, in the order of the calls. */

import type { ByteStream } from "./byte-stream.js";

export const OPCODES = { text: 1, binary: 2, close: 8, pong: 10 };
const FINAL_BIT = 0x80;
const MASK_BIT = 0x80;
const MASK_BYTES = 4;
/** The values of the length field that announce a length of 16 and of 64 bits. */
const [LENGTH_16, LENGTH_64] = [126, 127];

interface QueuedFrame {
  /** It is absent while the content of a `Blob` is being read. */
  bytes: Buffer | undefined;
  payloadByteCount: number;
}

/** A mask of zeros is valid, and keeps the payload legible in a trace. */
function encodeFrame(opcode: number, payload: Uint8Array | string, byteCount: number): Buffer {
  const lengthField =
    byteCount < LENGTH_16 ? byteCount : byteCount <= 0xffff ? LENGTH_16 : LENGTH_64;
  const offset = MASK_BYTES + (lengthField < LENGTH_16 ? 2 : lengthField === LENGTH_16 ? 4 : 10);
  const frame = Buffer.alloc(offset + byteCount);
  frame[0] = FINAL_BIT | opcode;
  frame[1] = MASK_BIT | lengthField;
  if (lengthField === LENGTH_16) frame.writeUInt16BE(byteCount, 2);
  else if (lengthField === LENGTH_64) frame.writeUIntBE(byteCount, 4, 6);
  if (typeof payload === "string") frame.write(payload, offset);
  else frame.set(payload, offset);
  return frame;
}

export class FrameWriter {
  readonly #stream: ByteStream;
  readonly #onWritten: (payloadByteCount: number) => void;
  readonly #queue: QueuedFrame[] = [];
  /** The payload of the frame after which the stream has asked to wait for a drain. */
  #undrainedByteCount: number | undefined;

  /** `onWritten` gets the size of each message that has left the buffers. */
  constructor(stream: ByteStream, onWritten: (payloadByteCount: number) => void) {
    this.#stream = stream;
    this.#onWritten = onWritten;
  }

  /** `payload` is copied, and has `byteCount` bytes. */
  writeMessage(payload: Blob | Uint8Array | string, byteCount: number): void {
    const frame: QueuedFrame = { bytes: undefined, payloadByteCount: byteCount };
    this.#queue.push(frame);
    const completeFrame = (content: Uint8Array | string): void => {
      const opcode = typeof content === "string" ? OPCODES.text : OPCODES.binary;
      frame.bytes = encodeFrame(opcode, content, byteCount);
      this.#writeQueue();
    };
    if (typeof payload === "string" || payload instanceof Uint8Array) completeFrame(payload);
    else void payload.arrayBuffer().then((buffer) => completeFrame(new Uint8Array(buffer)));
  }

  writeControlFrame(opcode: number, payload: Uint8Array): void {
    this.#queue.push({ bytes: encodeFrame(opcode, payload, payload.length), payloadByteCount: 0 });
    this.#writeQueue();
  }

  handleDrain(): void {
    this.#onWritten(this.#undrainedByteCount ?? 0);
    this.#undrainedByteCount = undefined;
    this.#writeQueue();
  }

  #writeQueue(): void {
    while (this.#undrainedByteCount === undefined && this.#queue[0]?.bytes) {
      const { bytes, payloadByteCount } = this.#queue.shift() as QueuedFrame;
      if (this.#stream.write(bytes as Buffer)) this.#onWritten(payloadByteCount);
      else this.#undrainedByteCount = payloadByteCount;
    }
  }
}
