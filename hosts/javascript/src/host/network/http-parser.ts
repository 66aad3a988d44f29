/** Divides the bytes of one direction of an HTTP/1.1 connection into heads and bodies. */

import type { HeaderList } from "../web/fetch/headers.js";

export interface MessageHead {
  startLine: string;
  /** The names are in lower case. */
  headers: HeaderList;
}

/** A number is the length of the body in bytes. An interim response is followed by another head. */
export type Framing = number | "chunked" | "until_close" | "interim";

export interface MessageListener {
  onHead(head: MessageHead): Framing;
  onBody(chunk: Buffer): void;
  onComplete(): void;
}

export class HttpSyntaxError extends Error {}

export function listHeaderValues({ headers }: MessageHead, name: string): string[] {
  const values: string[] = [];
  for (const header of headers) if (header[0] === name) values.push(header[1]);
  return values;
}

/** Returns the comma-separated elements of all headers `name`, in lower case. */
export function listHeaderTokens(head: MessageHead, name: string): string[] {
  const values = listHeaderValues(head, name);
  if (values.length === 0) return values;
  const text = values.join().toLowerCase();
  return text.includes(",") ? text.split(/\s*,\s*/) : [text];
}

/** Returns the framing that the headers declare, if they declare one. */
export function findFraming(head: MessageHead): Framing | undefined {
  if (listHeaderTokens(head, "transfer-encoding").includes("chunked")) return "chunked";
  const lengths = listHeaderTokens(head, "content-length");
  const length = lengths[0];
  if (length === undefined) return undefined;
  if (/^\d+$/.test(length) && lengths.every((other) => other === length)) return Number(length);
  throw new HttpSyntaxError(`invalid content-length "${lengths.join()}"`);
}

/** A longer head is read line by line. */
const USUAL_HEAD_BYTES = 1024;
const HEADER_LINE = /^([\w!#$%&'*+.^`|~-]+)[ \t]*:[ \t]*([^\0\r]*)$/;

function trimSpaces(text: string): string {
  return /^[ \t]|[ \t]$/.test(text) ? text.replace(/^[ \t]+|[ \t]+$/g, "") : text;
}

type State = "head" | "body" | "chunk_size" | "chunk" | "chunk_end" | "trailers";

export class HttpParser {
  #state: State = "head";
  #head: MessageHead = { startLine: "", headers: [] };
  #partialLine = "";
  /** The bytes in lines since the last bytes of a body. */
  #lineByteCount = 0;
  #remainingByteCount = 0;

  constructor(
    private readonly listener: MessageListener,
    private readonly maxHeadBytes: number,
  ) {}

  /** Throws `HttpSyntaxError`, after which the connection must be closed. */
  parseChunk(chunk: Buffer): void {
    for (let offset = 0; offset < chunk.length;) {
      const state = this.#state;
      if (state === "body" || state === "chunk") offset = this.#readContent(chunk, offset);
      else if (state === "head" && this.#lineByteCount === 0)
        offset = this.#readHead(chunk, offset);
      else offset = this.#readLine(chunk, offset);
    }
  }

  /** Completes a body that lasts until the end of the data. */
  parseEnd(): void {
    if (this.#state === "body" && this.#remainingByteCount === Infinity) this.#completeMessage();
  }

  #readContent(chunk: Buffer, offset: number): number {
    const end = Math.min(chunk.length, offset + this.#remainingByteCount);
    this.#remainingByteCount -= end - offset;
    this.#lineByteCount = 0;
    this.listener.onBody(chunk.subarray(offset, end));
    if (this.#remainingByteCount > 0) return end;
    if (this.#state === "chunk") this.#state = "chunk_end";
    else this.#completeMessage();
    return end;
  }

  /** Reads a whole head with one conversion to text, if `chunk` has it and its lines end with CRLF. */
  #readHead(chunk: Buffer, offset: number): number {
    const text = chunk.toString("latin1", offset, offset + USUAL_HEAD_BYTES);
    const length = text.indexOf("\r\n\r\n");
    if (length <= 0) return this.#readLine(chunk, offset);
    const lines = text.slice(0, length).split("\r\n");
    if (lines.some((line) => line.includes("\n"))) return this.#readLine(chunk, offset);
    for (const line of lines) this.#parseLine(line);
    this.#completeHead();
    return offset + length + 4;
  }

  #readLine(chunk: Buffer, offset: number): number {
    const lineEnd = chunk.indexOf(0x0a, offset) + 1;
    const end = lineEnd || chunk.length;
    this.#lineByteCount += end - offset;
    if (this.#lineByteCount > this.maxHeadBytes) {
      throw new HttpSyntaxError(`the headers exceed ${this.maxHeadBytes} bytes`);
    }
    const line = this.#partialLine + chunk.toString("latin1", offset, end);
    this.#partialLine = lineEnd ? "" : line;
    if (lineEnd) this.#parseLine(line.slice(0, line.endsWith("\r\n") ? -2 : -1));
    return end;
  }

  #parseLine(line: string): void {
    if (this.#state === "head") {
      if (!this.#head.startLine) this.#head.startLine = line;
      else if (line) this.#parseHeader(line);
      else this.#completeHead();
    } else if (this.#state === "chunk_size") {
      if (!/^[\da-f]{1,16}[ \t]*(;[^\r]*)?$/i.test(line))
        throw new HttpSyntaxError(`invalid chunk size "${line}"`);
      this.#remainingByteCount = parseInt(line, 16);
      this.#state = this.#remainingByteCount > 0 ? "chunk" : "trailers";
    } else if (this.#state === "chunk_end") {
      if (line) throw new HttpSyntaxError("a chunk is longer than its declared size");
      this.#state = "chunk_size";
    } else if (!line) {
      this.#completeMessage();
    }
  }

  /** As in Chromium, an indented line continues the previous header, and a malformed one is ignored. */
  #parseHeader(line: string): void {
    const match = HEADER_LINE.exec(line);
    const previous = this.#head.headers.at(-1);
    if (match)
      this.#head.headers.push([(match[1] as string).toLowerCase(), trimSpaces(match[2] as string)]);
    else if (previous && /^[ \t][^\0\r]*$/.test(line)) previous[1] += ` ${trimSpaces(line)}`;
  }

  #completeHead(): void {
    const framing = this.listener.onHead(this.#head);
    this.#head = { startLine: "", headers: [] };
    if (framing === "chunked") {
      this.#state = "chunk_size";
    } else if (framing === 0) {
      this.#completeMessage();
    } else if (framing !== "interim") {
      this.#state = "body";
      this.#remainingByteCount = framing === "until_close" ? Infinity : framing;
    }
  }

  #completeMessage(): void {
    this.#state = "head";
    this.#lineByteCount = 0;
    this.listener.onComplete();
  }
}
