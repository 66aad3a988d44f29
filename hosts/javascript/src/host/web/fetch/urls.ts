/** The URLs of requests. An engine uses few, so each is parsed once. */

import { BACKEND_ORIGIN } from "../../network/network.js";
import { getActiveRuntime } from "../../runtime.js";

const MAX_CACHED_URL_COUNT = 1024;
const MAX_CACHED_URL_LENGTH = 256;

const caches = { browser: new Map<string, URL>(), node: new Map<string, URL>() };

/**
 * A browser resolves `text` against its `location`, and Node accepts only an absolute URL. The result
 * is shared, so it must not be changed or given to the engine.
 */
export function parseUrl(text: string, platform = getActiveRuntime().platform): URL {
  const cache = caches[platform === "browser" ? "browser" : "node"];
  let url = cache.get(text);
  if (url) return url;
  try {
    url = new URL(text, platform === "browser" ? BACKEND_ORIGIN : undefined);
  } catch (cause) {
    throw new TypeError(`Failed to parse URL from ${text}`, { cause });
  }
  if (cache.size === MAX_CACHED_URL_COUNT) cache.clear();
  if (text.length <= MAX_CACHED_URL_LENGTH) cache.set(text, url);
  return url;
}
