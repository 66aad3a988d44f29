/** The encoding of `FormData`. Node's own multipart encoding changes between its minor versions. */

import { getActiveRuntime } from "../../runtime.js";
import { loadSharedGlobal } from "../shared.js";

function escapeName(name: string): string {
  return name.replace(/[\r\n"]/g, encodeURIComponent);
}

function normalizeLineBreaks(text: string): string {
  return text.replace(/\r\n?|\n/g, "\r\n");
}

/** Returns the `multipart/form-data` encoding of the HTML standard, with a seeded boundary. */
export function encodeFormData(form: FormData): Blob {
  const suffix = getActiveRuntime().random.fillBytes(Buffer.alloc(8)).toString("hex");
  const boundary = `----formdata-${suffix}`;
  const parts = [...form].flatMap(([name, value]) => {
    const head = `--${boundary}\r\nContent-Disposition: form-data; name="${escapeName(normalizeLineBreaks(name))}"`;
    if (typeof value === "string") return [`${head}\r\n\r\n${normalizeLineBreaks(value)}\r\n`];
    const type = value.type || "application/octet-stream";
    const fileHead = `; filename="${escapeName(value.name)}"\r\nContent-Type: ${type}\r\n\r\n`;
    return [head, fileHead, value, "\r\n"];
  });
  const type = `multipart/form-data; boundary=${boundary}`;
  return new Blob([...parts, `--${boundary}--\r\n`], { type });
}

/** Removes the spaces and tabs that may follow a boundary, which a browser accepts and Node does not. */
function removePadding(content: Buffer, type: string): Buffer {
  const boundary = /\bboundary="?([^";]+)/i.exec(type)?.[1];
  if (!boundary) return content;
  const parts = content.toString("latin1").split(`--${boundary}`);
  const text = parts.map((part) => part.replace(/^[ \t]+(?=\r\n)/, "")).join(`--${boundary}`);
  return Buffer.from(text, "latin1");
}

/** Parses `content` with Node's own `Response`. The files of the result have the node's clock. */
export async function decodeFormData(content: Buffer, type: string): Promise<FormData> {
  loadSharedGlobal("FormData");
  const isBrowser = getActiveRuntime().platform === "browser";
  const response = new Response(isBrowser ? removePadding(content, type) : content, {
    headers: { "content-type": type },
  });
  // eslint-disable-next-line @typescript-eslint/no-deprecated -- the advice is for servers
  const form = await getActiveRuntime().tasks.deferOperation(response.formData());
  const copy = new FormData();
  for (const [name, value] of form) {
    const isText = typeof value === "string";
    copy.append(name, isText ? value : new File([value], value.name, { type: value.type }));
  }
  return copy;
}
