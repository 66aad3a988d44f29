/** Probes of `Headers`, `Request` and `Response`, some of whose results differ between the platforms. */

import { captureOutcome, type Probes } from "./probe.js";

const ADDRESS = "https://example.test/path?query#fragment";
const RESTRICTED_HEADERS = {
  cookie: "a=1",
  origin: "other",
  "set-cookie": "b=2",
  "x-other": " c ",
};

function createStream(...chunks: unknown[]): ReadableStream {
  return new ReadableStream({
    start(controller) {
      for (const chunk of chunks) controller.enqueue(chunk);
      controller.close();
    },
  });
}

export const FETCH_CLASS_PROBES: Probes = {
  headers_are_joined_and_sorted() {
    const headers = new Headers({ B: "1", a: "2" });
    for (const name of ["b", "Set-Cookie", "cookie"]) {
      for (const value of ["3", "4, 5"]) headers.append(name, value);
    }
    return [[...headers], headers.get("set-cookie"), headers.getSetCookie()];
  },
  restricted_headers: () => [
    [...new Request(ADDRESS, { headers: RESTRICTED_HEADERS }).headers],
    [...new Response(null, { headers: RESTRICTED_HEADERS }).headers],
  ],
  received_headers_are_immutable: (host) =>
    captureOutcome(async () => (await fetch(`http://${host}/empty`)).headers.set("a", "b")),
  invalid_arguments: () =>
    Promise.all(
      [
        () => new Headers({ "a b": "c" }),
        () => new Headers({ a: "b\nc" }),
        () => new Request(ADDRESS, { body: "a" }),
        () => new Request(ADDRESS, { method: "TRACE" }),
        () => new Request(ADDRESS, { method: "PUT", body: createStream() }),
        () => new Request("https://user@example.test"),
        () => new Response("a", { status: 204 }),
        () => new Response(null, { status: 199 }),
        () => new Response(createStream("no bytes")).text(),
        () => Response.json(undefined),
      ].map(captureOutcome),
    ),
  async request_takes_the_body_of_another() {
    const first = new Request(ADDRESS, { method: "post", body: new URLSearchParams("a=b c") });
    const clone = first.clone();
    const second = new Request(first, { redirect: "error" });
    const { url, method, redirect, headers } = second;
    return [
      [url, method, redirect, headers.get("content-type"), first.bodyUsed, second.bodyUsed],
      [
        await second.text(),
        [...(await clone.formData())],
        await captureOutcome(() => first.text()),
      ],
    ];
  },
  async body_is_read_once() {
    const response = new Response("\ufeffa\ud800");
    const clone = response.clone();
    const stream = clone.body;
    return [
      [await response.text(), response.bodyUsed, await captureOutcome(() => response.clone())],
      [clone.bodyUsed, [...(await clone.bytes())], stream?.locked, clone.body === stream],
    ];
  },
  async body_is_a_copy() {
    const bytes = Uint8Array.of(1, 2, 3);
    const response = new Response(bytes.subarray(1));
    bytes.fill(0);
    const clone = response.clone();
    (await response.bytes()).fill(9);
    return [...(await clone.bytes())];
  },
  request_follows_its_signal() {
    const controller = new AbortController();
    const request = new Request(ADDRESS, { signal: controller.signal });
    const { signal } = request.clone();
    controller.abort("reason");
    return [request.signal.aborted, signal.reason as string, request.signal === controller.signal];
  },
};
