/** The members with which the engine reads the body of a `Request` or a `Response`. */

import { copyBytes, toBuffer } from "../../bytes.js";
import { getActiveRuntime } from "../../runtime.js";
import { getRunningGlobal } from "../../shared-classes.js";
import { Body, type Content, decodeContent } from "./body.js";
import { decodeFormData } from "./form-data.js";
import type { HeaderTable } from "./headers.js";

export interface Message {
  headers: HeaderTable;
  body: Body | undefined;
}

export type BodyReaders = ReturnType<typeof createBodyReaders>;

const getContentType = ({ headers }: Message) => headers.values.get("content-type") ?? "";
const convertToBytes = (content: Content) => copyBytes(toBuffer(content));
const convertToArrayBuffer = (content: Content) => convertToBytes(content).buffer;
const parseJson = (content: Content): unknown =>
  getRunningGlobal().JSON.parse(decodeContent(content));
const convertToBlob = (content: Content, message: Message) =>
  new Blob([content], { type: getContentType(message).replace(/\s*;\s*/g, ";") });
const convertToFormData = (content: Content, message: Message) =>
  decodeFormData(toBuffer(content), getContentType(message));

/** `getMessage` returns the state of a `Request` or a `Response`, and throws for another object. */
export function createBodyReaders(getMessage: (owner: object) => Message) {
  async function readBody<Value>(
    owner: object,
    convertContent: (content: Content, message: Message) => Value,
  ): Promise<Awaited<Value>> {
    const message = getMessage(owner);
    const reading = Promise.resolve(message.body?.readAll() ?? "");
    // As in Chromium, the result comes in a later task. That also hides the number of microtasks that
    // Node's streams take, which depends on its version.
    const content = await getActiveRuntime().tasks.deferOperation(reading);
    return await convertContent(content, message);
  }
  return {
    get body(): ReadableStream<Uint8Array> | null {
      return getMessage(this).body?.getStream() ?? null;
    },
    get bodyUsed(): boolean {
      return getMessage(this).body?.isUsed ?? false;
    },
    arrayBuffer(): Promise<ArrayBuffer> {
      return readBody(this, convertToArrayBuffer);
    },
    blob(): Promise<Blob> {
      return readBody(this, convertToBlob);
    },
    bytes(): Promise<Uint8Array> {
      return readBody(this, convertToBytes);
    },
    formData(): Promise<FormData> {
      return readBody(this, convertToFormData);
    },
    json(): Promise<unknown> {
      return readBody(this, parseJson);
    },
    text(): Promise<string> {
      return readBody(this, decodeContent);
    },
    textStream(): ReadableStream<string> {
      const body = getMessage(this).body?.transfer() ?? new Body("");
      return body.getStream().pipeThrough(new TextDecoderStream());
    },
  };
}
