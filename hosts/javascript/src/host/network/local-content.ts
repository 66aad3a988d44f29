/** The URLs that need no network: `data:` URLs, and those of the files that the build has. */

import { fileURLToPath } from "node:url";

import type { RealmServices } from "../active-realm.js";
import { readAsset } from "../assets.js";
import { Response } from "../web/fetch/response.js";

export interface LocalContent {
  bytes: Buffer;
  type: string;
}

/** Returns nothing if `url` is malformed, or names no file of the build. */
export function readLocalContent(url: URL): LocalContent | undefined {
  if (url.protocol === "file:") {
    const bytes = readAsset(fileURLToPath(url));
    const type = url.pathname.endsWith(".wasm") ? "application/wasm" : "application/octet-stream";
    return bytes && { bytes, type };
  }
  const [, type, base64, data] = /^data:([^,]*?)(;base64)?,([^#]*)/.exec(url.href) ?? [];
  if (data === undefined) return undefined;
  const text = data.replace(/%([0-9a-f]{2})/gi, (_, hex: string) =>
    String.fromCharCode(parseInt(hex, 16)),
  );
  const bytes = Buffer.from(text, base64 ? "base64" : "latin1");
  return { bytes, type: type || "text/plain;charset=US-ASCII" };
}

export function fetchLocalContent({ runtime }: RealmServices, url: URL, networkError: Error) {
  if (url.protocol === "blob:")
    runtime.rejectUnsupported("`fetch` of a blob: URL", "read the `Blob`");
  const content = readLocalContent(url);
  if (!content) throw networkError;
  return new Response(content.bytes, { headers: { "content-type": content.type } });
}
