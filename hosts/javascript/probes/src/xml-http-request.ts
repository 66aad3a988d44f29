/** Probes of `XMLHttpRequest`. */

import { captureOutcome, type Probes, waitForEvent } from "./probe.js";

const EVENT_TYPES = [
  "readystatechange",
  "loadstart",
  "progress",
  "load",
  "error",
  "abort",
  "timeout",
];

/** Returns the events of a request and its outcome. `prepare` runs before `send`. */
async function recordRequest(
  host: string,
  path: string,
  prepare?: (request: XMLHttpRequest) => void,
) {
  const request = new XMLHttpRequest();
  // How often a body reports progress depends on its segments.
  const events = new Set<string>();
  for (const type of EVENT_TYPES) {
    request.addEventListener(type, () => events.add(`${type} ${request.readyState}`));
  }
  request.open("POST", `http://${host}/${path}`);
  prepare?.(request);
  const end = waitForEvent(request, "loadend");
  request.send("body");
  await end;
  const response: unknown = request.response;
  return [[...events], request.status, response, request.getResponseHeader("content-type")];
}

export const XML_HTTP_REQUEST_PROBES: Probes = {
  xhr_text: (host) => recordRequest(host, "echo"),
  xhr_json: (host) => recordRequest(host, "json", (request) => (request.responseType = "json")),
  xhr_missing: (host) => recordRequest(host, "missing"),
  xhr_dropped: (host) => recordRequest(host, "drop"),
  xhr_timeout: (host) => recordRequest(host, "never", (request) => (request.timeout = 5)),
  xhr_abort: (host) =>
    recordRequest(host, "never", (request) => void setTimeout(() => request.abort())),
  xhr_before_open: () => captureOutcome(() => new XMLHttpRequest().send()),
};
