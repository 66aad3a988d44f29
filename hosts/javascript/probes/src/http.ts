/** Probes of `fetch`. */

import { captureOutcome, type FindHost, type Probes } from "./probe.js";

function fetchPath(findHost: FindHost, path: string, init?: RequestInit): Promise<Response> {
  return fetch(`http://${findHost("http")}/${path}`, init);
}

function describeResponse(findHost: FindHost, path: string, init?: RequestInit): Promise<unknown> {
  return captureOutcome(async () => {
    const response = await fetchPath(findHost, path, init);
    const { status, redirected, url, body } = response;
    return [status, redirected, new URL(url).pathname, body !== null, await response.text()];
  });
}

export const HTTP_PROBES: Probes = {
  redirects: (findHost) =>
    Promise.all(
      [301, 302, 303, 307, 308].map((status) =>
        describeResponse(findHost, `redirect/${status}`, { method: "POST", body: "body" }),
      ),
    ),
  redirect_modes: (findHost) =>
    Promise.all([
      describeResponse(findHost, "redirect/302", { redirect: "manual" }),
      describeResponse(findHost, "redirect/302", { redirect: "error" }),
      describeResponse(findHost, "loop"),
    ]),
  head_request: (findHost) => describeResponse(findHost, "echo", { method: "HEAD" }),
  empty_body: (findHost) => describeResponse(findHost, "empty"),
  content_encoding: (findHost) => describeResponse(findHost, "gzip"),
  async abort_after_response(findHost) {
    const controller = new AbortController();
    const response = await fetchPath(findHost, "echo", { signal: controller.signal });
    controller.abort();
    return (await Promise.allSettled([response.text()]))[0].status;
  },
  finite_request_stream(findHost) {
    const init = { method: "PUT", body: new Blob(["streamed"]).stream(), duplex: "half" };
    return describeResponse(findHost, "echo", init);
  },
};
