/** The steps of the `Request` constructor, which `fetch` runs without creating that object. */

import { BACKEND_ORIGIN } from "../../network/network.js";
import { getActiveRuntime } from "../../runtime.js";
import { Body } from "./body.js";
import type { Message } from "./body-readers.js";
import { HeaderTable, TOKEN_PATTERN } from "./headers.js";
import { parseUrl } from "./urls.js";
import { convertToDictionary, convertToEnum, convertToString } from "./web-idl.js";

const ENUM_OPTIONS = {
  cache: ["default", "no-store", "reload", "no-cache", "force-cache", "only-if-cached"],
  credentials: ["omit", "same-origin", "include"],
  duplex: ["half"],
  mode: ["same-origin", "no-cors", "cors"],
  priority: ["high", "low", "auto"],
  redirect: ["follow", "error", "manual"],
  referrerPolicy: [
    ...["", "no-referrer", "no-referrer-when-downgrade", "same-origin", "origin", "strict-origin"],
    ...["origin-when-cross-origin", "strict-origin-when-cross-origin", "unsafe-url"],
  ],
};
const ENUM_NAMES = Object.keys(ENUM_OPTIONS) as (keyof typeof ENUM_OPTIONS)[];
const NORMALIZED_METHODS = /^(DELETE|GET|HEAD|OPTIONS|POST|PUT)$/i;
const FORBIDDEN_METHODS = /^(CONNECT|TRAC[EK])$/i;

export const DEFAULT_OPTIONS = {
  cache: "default",
  credentials: "same-origin",
  duplex: "half",
  integrity: "",
  keepalive: false,
  mode: "cors",
  priority: "auto",
  redirect: "follow",
  referrer: "about:client",
  referrerPolicy: "",
};

export type RequestOptions = Readonly<typeof DEFAULT_OPTIONS>;
export type RequestInit = Partial<
  Record<
    keyof RequestOptions | "body" | "dispatcher" | "headers" | "method" | "signal" | "window",
    unknown
  >
>;

export interface RequestState extends Message {
  url: URL;
  method: string;
  options: RequestOptions;
  /** Has the signal that aborts the request. An `AbortController` creates its own on first use. */
  abortSource: { readonly signal: AbortSignal } | undefined;
}

function convertMethod(value: unknown): string {
  const method = convertToString(value);
  if (NORMALIZED_METHODS.test(method)) return method.toUpperCase();
  if (TOKEN_PATTERN.test(method) && !FORBIDDEN_METHODS.test(method)) return method;
  throw new TypeError(`"${method}" is not a supported HTTP method`);
}

function convertReferrer(value: unknown): string {
  const text = convertToString(value);
  if (text === "") return text;
  const { href, origin } = parseUrl(text);
  const isForeign = getActiveRuntime().platform === "browser" && origin !== BACKEND_ORIGIN;
  return isForeign ? DEFAULT_OPTIONS.referrer : href;
}

function convertOptions(inherited: RequestOptions, init: RequestInit): RequestOptions {
  let options = inherited;
  for (const name of ENUM_NAMES) {
    const value = init[name];
    if (value === undefined) continue;
    options = { ...options, [name]: convertToEnum(name, value, ENUM_OPTIONS[name]) };
  }
  const { integrity, keepalive, referrer } = init;
  if (integrity !== undefined) options = { ...options, integrity: convertToString(integrity) };
  if (keepalive !== undefined) options = { ...options, keepalive: Boolean(keepalive) };
  if (referrer !== undefined) options = { ...options, referrer: convertReferrer(referrer) };
  if (options.cache === "only-if-cached" && options.mode !== "same-origin") {
    throw new TypeError(`cache is "only-if-cached", but mode is "${options.mode}"`);
  }
  return options;
}

function convertSignal(signal: unknown): RequestState["abortSource"] {
  if (signal === null) return undefined;
  // Node also accepts the signal of a polyfill.
  const { aborted, addEventListener } = Object(signal) as Partial<AbortSignal>;
  if (typeof aborted === "boolean" && addEventListener) return { signal: signal as AbortSignal };
  throw new TypeError("the option `signal` is not an AbortSignal");
}

function createHeaders(mode: string, inherited: HeaderTable | undefined, init: unknown) {
  const browserGuard = mode === "no-cors" ? "request-no-cors" : "request";
  const headers = new HeaderTable(
    getActiveRuntime().platform === "browser" ? browserGuard : "none",
  );
  if (init !== undefined) headers.appendInit(init);
  else if (inherited) headers.appendAll(inherited.listEntries());
  return headers;
}

function extractBody({ options, headers }: RequestState, init: RequestInit): Body {
  const body = Body.extract(init.body);
  if (!body.hasKnownLength && (init.duplex === undefined || options.keepalive)) {
    throw new TypeError('a streamed body needs `duplex: "half"`, and excludes `keepalive`');
  }
  if (body.type && !headers.values.has("content-type")) headers.append("content-type", body.type);
  return body;
}

/** `input` is the state of another request, whose body the result takes, or the text of a URL. */
export function createRequestState(
  input: RequestState | string,
  argument?: RequestInit,
): RequestState {
  const init = convertToDictionary("the options of a request", argument);
  const base = typeof input === "string" ? undefined : input;
  const url = base?.url ?? parseUrl(input as string);
  if (url.username || url.password) throw new TypeError(`the URL ${url.href} includes credentials`);
  if ((init.window ?? null) !== null) throw new TypeError("the option `window` must be null");
  const keepsReferrer = !base || Object.values(init).every((value) => value === undefined);
  const { referrer, referrerPolicy } = DEFAULT_OPTIONS;
  const inherited = base?.options ?? DEFAULT_OPTIONS;
  const options = convertOptions(
    keepsReferrer ? inherited : { ...inherited, referrer, referrerPolicy },
    init,
  );
  const method = init.method === undefined ? (base?.method ?? "GET") : convertMethod(init.method);
  if (options.mode === "no-cors" && !/^(GET|HEAD|POST)$/.test(method)) {
    throw new TypeError(`the mode "no-cors" does not allow the method ${method}`);
  }
  const abortSource = init.signal === undefined ? base?.abortSource : convertSignal(init.signal);
  const headers = createHeaders(options.mode, base?.headers, init.headers);
  const state: RequestState = { url, method, options, abortSource, headers, body: undefined };
  const hasOwnBody = (init.body ?? null) !== null;
  if ((hasOwnBody || base?.body) && (method === "GET" || method === "HEAD")) {
    throw new TypeError(`a request with the method ${method} cannot have a body`);
  }
  state.body = hasOwnBody ? extractBody(state, init) : base?.body?.transfer();
  return state;
}
