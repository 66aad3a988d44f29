/** The usual calls of the base64 methods of `Uint8Array`, which core-js computes byte by byte. */

/** Returns `undefined` for a call that needs the polyfill. */
export type FastPath = (receiver: unknown, parameters: unknown[]) => unknown;

export const BASE64_FAST_PATHS = new Map<string, FastPath>();

BASE64_FAST_PATHS.set("toBase64", (bytes, parameters) => {
  if (parameters.length > 0 || !(bytes instanceof Uint8Array) || bytes.length === 0)
    return undefined;
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("base64");
});

BASE64_FAST_PATHS.set("fromBase64", (_, parameters) => {
  const text = parameters[0];
  if (parameters.length > 1 || typeof text !== "string") return undefined;
  const bytes = Buffer.from(text, "base64");
  // Node also accepts what the standard rejects.
  return bytes.toString("base64") === text ? new Uint8Array(bytes) : undefined;
});
