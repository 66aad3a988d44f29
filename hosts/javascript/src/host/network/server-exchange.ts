/** One request that `node.serveHttp` has received, and the bytes of its response. */

import type { Content, PendingContent } from "../web/fetch/body.js";
import type { ResponseState } from "../web/fetch/response.js";
import { encodeChunk, encodeMessage, LAST_CHUNK } from "./http-encoding.js";
import { listHeaderTokens, type MessageHead } from "./http-parser.js";

/** The server decides how it frames a response, whatever a handler has copied from another one. */
const FRAMING_HEADERS = /^(connection|content-length|keep-alive|transfer-encoding)$/;

let lastDate = { seconds: NaN, text: "" };

function formatDate(): string {
  const seconds = Math.floor(Date.now() / 1000);
  if (seconds !== lastDate.seconds) lastDate = { seconds, text: new Date().toUTCString() };
  return lastDate.text;
}

function findReasonPhrase(status: number): string {
  if (status === 200) return "OK";
  return process.getBuiltinModule("node:http").STATUS_CODES[status] ?? "unknown";
}

export class ServerExchange {
  /** The body of the request. */
  content: Buffer | PendingContent | undefined;
  /** It aborts if the connection closes before the response is complete. */
  readonly disconnection = new AbortController();
  /** The bytes that the connection has not taken yet. */
  readonly output: Buffer[] = [];
  hasSentHead = false;
  isComplete = false;
  /** Whether another request may follow on the connection. */
  isPersistent: boolean;
  #framing: "none" | "chunked" | "until_close" = "none";

  /** `onOutput` is called after each change of `output` or `isComplete`. */
  constructor(
    readonly method: string,
    readonly url: URL,
    private readonly isVersion11: boolean,
    readonly head: MessageHead,
    private readonly onOutput: () => void,
  ) {
    const options = listHeaderTokens(head, "connection");
    this.isPersistent = isVersion11 ? !options.includes("close") : options.includes("keep-alive");
  }

  sendResponse(response: ResponseState, content: Content): void {
    const hasBody = this.#hasBody(response);
    const framingLine = hasBody ? `Content-Length: ${Buffer.byteLength(content)}\r\n` : "";
    this.output.push(
      encodeMessage(this.#formatHead(response, framingLine), hasBody ? content : ""),
    );
    this.isComplete = true;
    this.onOutput();
  }

  startStreamedResponse(response: ResponseState): void {
    if (this.#hasBody(response)) this.#framing = this.isVersion11 ? "chunked" : "until_close";
    if (this.#framing === "until_close") this.isPersistent = false;
    const framingLine = this.#framing === "chunked" ? "Transfer-Encoding: chunked\r\n" : "";
    this.output.push(encodeMessage(this.#formatHead(response, framingLine), ""));
    this.onOutput();
  }

  sendChunk(bytes: Buffer): void {
    if (bytes.length === 0 || this.#framing === "none") return;
    this.output.push(this.#framing === "chunked" ? encodeChunk(bytes) : Buffer.from(bytes));
    this.onOutput();
  }

  endStreamedResponse(): void {
    if (this.#framing === "chunked") this.output.push(LAST_CHUNK);
    this.isComplete = true;
    this.onOutput();
  }

  #hasBody({ status }: ResponseState): boolean {
    return this.method !== "HEAD" && status !== 204 && status !== 304;
  }

  #formatHead({ status, statusText, headers }: ResponseState, framingLine: string): string {
    if (status === 0) throw new TypeError(`the response to ${this.url.href} has the status 0`);
    this.hasSentHead = true;
    let text = `HTTP/1.1 ${status} ${statusText || findReasonPhrase(status)}\r\n`;
    for (const [name, value] of headers.listEntries()) {
      if (!FRAMING_HEADERS.test(name)) text += `${name}: ${value}\r\n`;
    }
    text += `Connection: ${this.isPersistent ? "keep-alive" : "close"}\r\n${framingLine}`;
    return headers.values.has("date") ? `${text}\r\n` : `${text}Date: ${formatDate()}\r\n\r\n`;
  }
}
