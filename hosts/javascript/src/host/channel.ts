/**
 * Blocking messages on stdin and stdout. A node's requests and their responses are binary, and the
 * others are JSON lines.
 */

import { addon } from "./addon.js";
import { decodeMessage, encodeCall, encodeEffect } from "./binary-messages.js";
import { MessageReader, MessageWriter } from "./message-buffers.js";
import { END_TAG, HEADER_BYTES, JSON_TAG, MARKER } from "./messages.js";
import type { Call, CallAnswer, Effect, Response } from "./protocol.js";
import { formatResponse, readStdin, writeJsonLine, writeStdout } from "./standard-streams.js";

const NEWLINE = 0x0a;
/** The effects of a handler are sent in parts of about this size. */
const MAX_PENDING_BYTES = 8 << 20;
/** `MAX_MESSAGE_BYTES` of the runner's mailbox.rs. */
const MIN_READ_BYTES = 1 << 16;

const readInput = addon?.readInput ?? readStdin;
const writeMessage = addon?.writeMessage ?? writeStdout;

class Channel {
  /** Whether a request waits for its last response. */
  hasPendingRequest = false;
  /** The latest effect, unless it has been sent. */
  lastEffect: Effect | undefined;
  readonly #reader = new MessageReader();
  readonly #writer = new MessageWriter();
  #requestId = 0;
  #isNodeRequest = false;
  #lastEffectOffset = HEADER_BYTES;
  /** The end of the complete effects. An engine may catch a stack overflow inside the next one. */
  #effectsEnd = HEADER_BYTES;

  readRequest(): unknown {
    const request = this.#readMessage() as { id: number };
    this.#requestId = request.id;
    this.#isNodeRequest = this.#reader.bytes[0] === MARKER;
    this.hasPendingRequest = true;
    return request;
  }

  /** Encodes `effect` at once, so its payload may change afterwards. */
  addEffect(effect: Effect): void {
    // Module-level code may set timers or log, but there is no node to apply that to.
    if (!this.#isNodeRequest) return;
    if (this.#effectsEnd > MAX_PENDING_BYTES)
      this.#sendJson({ id: this.#requestId, is_partial: true });
    this.lastEffect = undefined;
    this.#lastEffectOffset = this.#effectsEnd;
    this.#effectsEnd = encodeEffect(this.#getWriter(), effect).offset;
    this.lastEffect = effect;
  }

  /** Appends to the payload with which `lastEffect` ends. */
  extendLastEffect(bytes: Uint8Array): void {
    this.#effectsEnd = this.#getWriter().extendPayload(bytes).offset;
  }

  removeLastEffect(): void {
    this.#effectsEnd = this.#lastEffectOffset;
    this.lastEffect = undefined;
  }

  makeCall(call: Call): CallAnswer {
    this.#sendMessage(encodeCall(this.#getWriter(), this.#requestId, call));
    return this.#readMessage() as CallAnswer;
  }

  requestFaultDecision(name: string): boolean {
    this.#sendJson({ id: this.#requestId, fault_point: name });
    return (this.#readMessage() as { inject: boolean }).inject;
  }

  /** Sends the pending effects and the last response to the request. */
  finishRequest(response: Response): void {
    this.hasPendingRequest = false;
    if (!this.#isNodeRequest) writeJsonLine(response);
    else if (response.result !== undefined || response.error) this.#sendJson(response);
    else this.#sendMessage(this.#getWriter().writeByte(END_TAG).writeNumber(response.id));
  }

  #getWriter(): MessageWriter {
    this.#writer.offset = this.#effectsEnd;
    return this.#writer;
  }

  #sendJson(response: Response): void {
    this.#sendMessage(this.#getWriter().writeByte(JSON_TAG).writePayload(formatResponse(response)));
  }

  #sendMessage(writer: MessageWriter): void {
    writer.writeHeader();
    writeMessage(writer.bytes, writer.offset);
    this.#effectsEnd = HEADER_BYTES;
    this.lastEffect = undefined;
  }

  /**
   * Exits when the runner has closed stdin. The runner sends one message and then waits, so a message
   * always ends where a read ends.
   */
  #readMessage(): unknown {
    const reader = this.#reader;
    reader.offset = 0;
    for (;;) {
      reader.reserveBytes(MIN_READ_BYTES);
      const { bytes, offset } = reader;
      const byteCount = readInput(bytes, offset);
      if (byteCount === 0) process.exit(0);
      reader.offset += byteCount;
      if (bytes[0] === MARKER) {
        if (!reader.hasWholeMessage()) continue;
        reader.offset = HEADER_BYTES;
        return decodeMessage(reader);
      }
      if (bytes[reader.offset - 1] === NEWLINE)
        return JSON.parse(bytes.toString("utf8", 0, reader.offset));
    }
  }
}

export const channel = new Channel();
