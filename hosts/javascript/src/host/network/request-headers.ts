/** The headers that `fetch` adds to a request, and those that Node's `fetch` refuses. */

import type { RealmServices } from "../active-realm.js";
import { createNodeError } from "../node/system-error.js";
import type { HeaderList } from "../web/fetch/headers.js";
import type { RequestState } from "../web/fetch/request-state.js";

/** The client frames a request itself. */
const FRAMING_HEADERS = /^(connection|content-length|host|transfer-encoding|upgrade)$/;
const CONDITIONAL_HEADERS = /^if-(match|modified-since|none-match|range|unmodified-since)$/;
const UNCACHED_HEADERS: HeaderList = [
  ["pragma", "no-cache"],
  ["cache-control", "no-cache"],
];
const HEADERS_BY_CACHE_MODE: Partial<Record<string, HeaderList>> = {
  "no-store": UNCACHED_HEADERS,
  reload: UNCACHED_HEADERS,
  "no-cache": [["cache-control", "max-age=0"]],
};
/** The codes of the errors with which every version of Node refuses these headers. */
const ERROR_CODES_BY_HEADER = new Map([
  ["expect", "UND_ERR_NOT_SUPPORTED"],
  ["keep-alive", "UND_ERR_INVALID_ARG"],
  ["transfer-encoding", "UND_ERR_INVALID_ARG"],
  ["upgrade", "UND_ERR_INVALID_ARG"],
]);

export function listRequestHeaders(
  { isBrowser, runtime }: RealmServices,
  { headers, options }: RequestState,
): HeaderList {
  const entries = headers.listEntries();
  const isConditional = entries.some(([name]) => CONDITIONAL_HEADERS.test(name));
  const conditionalMode = isBrowser ? "no-cache" : "no-store";
  const cacheMode = isConditional && options.cache === "default" ? conditionalMode : options.cache;
  const defaults: HeaderList = [
    ["accept", "*/*"],
    // The `isolation` oracle looks for values in the bytes that a client receives.
    ["accept-encoding", runtime.contract.isolatesNotebooks ? "identity" : "gzip, deflate"],
    ...(HEADERS_BY_CACHE_MODE[cacheMode] ?? []),
  ];
  return [
    ...defaults.filter(([name]) => !headers.values.has(name)),
    ...entries.filter(([name]) => !FRAMING_HEADERS.test(name)),
  ];
}

/** Returns the `content-length` that the engine has set, as Node parses it. */
export function findDeclaredLength({ headers }: RequestState): number | undefined {
  const header = headers.listEntries().find(([name]) => name === "content-length");
  return header && parseInt(header[1], 10);
}

/** Returns the error of Node's `fetch` if it refuses a header of `request`. */
export function findHeaderError(request: RequestState): Error | undefined {
  if (Number.isNaN(findDeclaredLength(request)))
    return createNodeError("UND_ERR_INVALID_ARG", "invalid content-length header");
  for (const [name, code] of ERROR_CODES_BY_HEADER) {
    if (request.headers.values.has(name)) return createNodeError(code, `invalid ${name} header`);
  }
  return undefined;
}

export function createLengthError(): Error {
  const message = "Request body length does not match content-length header";
  return createNodeError("UND_ERR_REQ_CONTENT_LENGTH_MISMATCH", message);
}

/** Returns a stream of the chunks of `body`, which fails unless they have `declaredLength` bytes. */
export function checkStreamLength(
  body: ReadableStream<Uint8Array>,
  declaredLength: number,
): ReadableStream<Uint8Array> {
  let byteCount = 0;
  const checker = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      byteCount += Buffer.byteLength(chunk);
      if (byteCount > declaredLength) throw createLengthError();
      controller.enqueue(chunk);
    },
    flush() {
      if (byteCount < declaredLength) throw createLengthError();
    },
  });
  return body.pipeThrough(checker);
}
