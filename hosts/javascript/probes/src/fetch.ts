/** Probes of `fetch`. */

import { captureOutcome, type Probes } from "./probe.js";

function fetchPath(host: string, path: string, init?: RequestInit): Promise<Response> {
  return fetch(`http://${host}/${path}`, init);
}

function describeResponse(host: string, path: string, init?: RequestInit): Promise<unknown> {
  return captureOutcome(async () => {
    const response = await fetchPath(host, path, init);
    const { status, redirected, url, body } = response;
    return [status, redirected, new URL(url).pathname, body !== null, await response.text()];
  });
}

/** Returns the status of `response`, or the code of the cause of its error. */
function captureCause(response: Promise<Response>): Promise<unknown> {
  return response.then(
    ({ status }) => status,
    (error: unknown) =>
      (error as { cause?: { code: string } }).cause?.code ?? (error as Error).name,
  );
}

export const FETCH_PROBES: Probes = {
  redirects: (host) =>
    Promise.all(
      [301, 302, 303, 307, 308].map((status) =>
        describeResponse(host, `redirect/${status}`, { method: "POST", body: "body" }),
      ),
    ),
  redirect_modes: (host) =>
    Promise.all([
      describeResponse(host, "redirect/302", { redirect: "manual" }),
      describeResponse(host, "redirect/302", { redirect: "error" }),
      describeResponse(host, "loop"),
    ]),
  async cache_modes(host) {
    const results = [];
    for (const cache of ["default", "no-store", "reload", "no-cache"] as const) {
      for (const headers of [
        {},
        { "cache-control": "own" },
        { "if-none-match": '"1"' },
      ] as HeadersInit[])
        results.push(await (await fetchPath(host, "caching", { cache, headers })).text());
    }
    return results;
  },
  async framing_headers(host) {
    const sendBody = (name: string, value: string) =>
      captureCause(
        fetchPath(host, "discard", { method: "POST", body: "é", headers: { [name]: value } }),
      );
    const results = [await captureCause(fetchPath(host, "large-header"))];
    for (const length of ["2", "3", "invalid"])
      results.push(await sendBody("content-length", length));
    for (const name of ["expect", "keep-alive", "transfer-encoding", "upgrade"])
      results.push(await sendBody(name, "chunked"));
    return results;
  },
  head_request: (host) => describeResponse(host, "echo", { method: "HEAD" }),
  empty_body: (host) => describeResponse(host, "empty"),
  content_encoding: (host) => describeResponse(host, "gzip"),
  async abort_after_response(host) {
    const controller = new AbortController();
    const response = await fetchPath(host, "echo", { signal: controller.signal });
    controller.abort();
    return (await Promise.allSettled([response.text()]))[0].status;
  },
  async response_headers(host) {
    const { headers, statusText } = await fetchPath(host, "cookie/set");
    const date = Date.parse(headers.get("date") ?? "");
    return [statusText, headers.has("set-cookie"), Math.abs(date - Date.now()) < 3_600_000];
  },
  async cookies(host) {
    const readCookies = async (path: string, init?: RequestInit) =>
      (await fetchPath(host, path, init)).text();
    await readCookies("cookie/set");
    const results = [
      await readCookies("cookie/get"),
      await readCookies("cookie/get", { credentials: "omit" }),
    ];
    await readCookies("cookie/expire");
    return [...results, await readCookies("cookie/get")];
  },
  dropped_request: (host) => describeResponse(host, "drop"),
  async failure_of_a_reused_connection(host) {
    const results = [];
    for (const failure of ["reset", "close"]) {
      await describeResponse(host, "echo");
      results.push(
        await describeResponse(host, `fail-once/${failure}`, { method: "POST", body: "a" }),
      );
    }
    return results;
  },
  response_framing: (host) =>
    Promise.all(
      ["until-close", "interim", "trailers", "invalid-chunk", "two-lengths"].map((name) =>
        describeResponse(host, `raw/${name}`),
      ),
    ),
  truncated_body: (host) => describeResponse(host, "truncated"),
  async large_bodies(host) {
    const response = await fetchPath(host, "echo", { method: "PUT", body: "x".repeat(3_000_000) });
    return (await response.text()).length;
  },
  async streamed_compressed_response(host) {
    const reader = (await fetchPath(host, "endless-gzip")).body?.getReader();
    const text = new TextDecoder().decode((await reader?.read())?.value);
    await reader?.cancel();
    return text;
  },
  async compression_streams() {
    const compressed = new Blob(["a".repeat(5000)])
      .stream()
      .pipeThrough(new CompressionStream("gzip"));
    const decompress = (stream: ReadableStream) =>
      new Response(stream.pipeThrough(new DecompressionStream("gzip"))).text();
    const [invalid] = await Promise.allSettled([decompress(new Blob(["no gzip"]).stream())]);
    return [(await decompress(compressed)).length, invalid.status];
  },
  streamed_wasm: (host) =>
    Promise.all(
      ["data:application/wasm;base64,AGFzbQEAAAA=", `http://${host}/json`].map((url) =>
        captureOutcome(async () =>
          Object.keys(await WebAssembly.instantiateStreaming(fetch(url))).sort(),
        ),
      ),
    ),
  async data_url() {
    const responses = await Promise.all([
      fetch("data:,a%20b"),
      fetch("data:text/html;base64,YQ=="),
    ]);
    return Promise.all(
      responses.map(async (response) => [
        response.headers.get("content-type"),
        await response.text(),
      ]),
    );
  },
};

/** A browser streams a request only over HTTP/2. */
export const UPLOAD_PROBES: Probes = {
  async declared_length_of_an_upload(host) {
    const sendBody = (length: string, body: BodyInit, signal?: AbortSignal) => {
      const init = { method: "POST", duplex: "half", headers: { "content-length": length } };
      return captureCause(fetchPath(host, "discard", { ...init, body, signal }));
    };
    return [
      await sendBody("2", new Blob(["é"]).stream()),
      await sendBody("3", new Blob(["é"]).stream()),
      await sendBody("1", "é", AbortSignal.timeout(300)),
    ];
  },
  request_stream(host) {
    async function* generateChunks(): AsyncGenerator<Uint8Array> {
      yield new TextEncoder().encode("first ");
      await new Promise((resolve) => setTimeout(resolve, 5));
      yield new TextEncoder().encode("second");
    }
    return describeResponse(host, "echo", {
      method: "PUT",
      body: generateChunks(),
      duplex: "half",
    } as never);
  },
};
