/**
 * The encoding of WebSocket and HTTP traffic. A frame is one message: a letter, then for some types
 * a line of JSON, then the body. It is mostly ASCII, so it is legible in a trace.
 */

import { toBuffer } from "../bytes.js";

export const FrameType = {
  upgrade: "U",
  upgradeAccepted: "A",
  upgradeRefused: "N",
  text: "T",
  binary: "B",
  ping: "P",
  pong: "O",
  close: "C",
  request: "Q",
  response: "R",
  responseChunk: "D",
  responseEnd: "E",
} as const;

export type FrameType = (typeof FrameType)[keyof typeof FrameType];

export interface Frame {
  type: string;
  body: Buffer;
}

export function encodeFrame(type: FrameType, body: unknown = "", head?: object): Buffer {
  return Buffer.concat([
    toBuffer(head ? `${type}${JSON.stringify(head)}\n` : type),
    toBuffer(body),
  ]);
}

export function decodeFrame(payload: Uint8Array): Frame {
  return { type: String.fromCharCode(payload[0] ?? 0), body: toBuffer(payload).subarray(1) };
}

/** Splits a frame that was encoded with a `head`. */
export function splitHead(frame: Frame): [head: unknown, body: Buffer] {
  const index = frame.body.indexOf("\n");
  return [JSON.parse(frame.body.toString("utf8", 0, index)), frame.body.subarray(index + 1)];
}
