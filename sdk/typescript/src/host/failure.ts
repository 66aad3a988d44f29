/** Turns exceptions into protocol failures that name the source line. */

import { inspect } from "node:util";

import { replaceLoneSurrogates } from "./bytes.js";
import type { Failure } from "./protocol.js";
import { describeFrame, mapStack } from "./stack.js";

/** The use of an API whose behavior would not be a function of the seed. */
export class UnsupportedError extends Error {
  override name = "UnsupportedError";

  constructor(api: string, advice: string) {
    super(`${api} cannot be simulated; ${advice}`);
  }
}

/** They are undefined rather than traps, so that libraries' feature detection works. */
const MISSING_GLOBALS: Partial<Record<string, string>> = {
  indexedDB: "give the engine a storage adapter on `node.storage`",
  XMLHttpRequest: "use `fetch`",
  EventSource: "use `fetch` with a streamed body, or `WebSocket`",
  Worker: "run the code on the node's own thread",
  SharedWorker: "run the code on the node's own thread",
  MessageChannel: "use `queueMicrotask` or `setImmediate`",
  RTCPeerConnection: "use `node.connect`",
  document: "bundle the engine without its user interface",
};

export function describeFailure(thrown: unknown): Failure {
  const error = Object(thrown) as Partial<Error>;
  const frames = mapStack(typeof error.stack === "string" ? error.stack : "");
  const name = error.name ?? "exception";
  const text = error.message ?? inspect(thrown);
  const missingGlobal = name === "ReferenceError" ? text.replace(" is not defined", "") : "";
  const advice = MISSING_GLOBALS[missingGlobal];
  const message = advice ? new UnsupportedError(`\`${missingGlobal}\``, advice).message : text;
  const kind = frames[0] ? `${name} at ${frames[0].location}` : name;
  return {
    kind,
    message: replaceLoneSurrogates(`${kind}: ${message}`),
    details: frames.map(describeFrame),
    is_unsupported: thrown instanceof UnsupportedError || advice !== undefined,
  };
}
