/**
 * `node:zlib`. The output of Node's deflate depends on its version and on the processor, so pako
 * compresses instead. Node's callback functions use a thread pool, so they become tasks.
 */

import type * as NodeZlib from "node:zlib";

import { deflate, deflateRaw, gzip } from "pako";

import { toBuffer } from "../bytes.js";
import type { Runtime } from "../runtime.js";

type Codec = (data: unknown, options?: object) => Buffer;

const COMPRESSORS = { deflateSync: deflate, deflateRawSync: deflateRaw, gzipSync: gzip };
const PAKO_OPTIONS = ["level", "windowBits", "memLevel", "strategy", "dictionary"];
/** These do not change the output. */
const BUFFER_OPTIONS = ["chunkSize"];

export function createZlibFunctions(runtime: Runtime): object {
  const zlib = process.getBuiltinModule("node:zlib");
  const names = Object.keys(zlib).filter((name) => name.endsWith("Sync"));
  const codecs = Object.fromEntries(
    names.map((name) => [name, zlib[name as keyof typeof NodeZlib] as Codec]),
  );
  for (const [name, compress] of Object.entries(COMPRESSORS)) {
    codecs[name] = (data, options = {}) => {
      const entries = Object.entries(options).filter(
        ([key, value]) => value !== undefined && !BUFFER_OPTIONS.includes(key),
      );
      const otherKey = entries.find(([key]) => !PAKO_OPTIONS.includes(key))?.[0];
      if (otherKey)
        runtime.rejectUnsupported(`the option \`${otherKey}\` of \`${name}\``, "omit it");
      return toBuffer(compress(toBuffer(data), Object.fromEntries(entries)));
    };
  }
  const createCallbackFunction =
    (codec: Codec) =>
    (data: unknown, ...rest: unknown[]): void => {
      const callback = rest.pop() as (error: unknown, output?: Buffer) => void;
      try {
        const output = codec(data, rest[0] as object | undefined);
        runtime.tasks.queueTask(() => callback(null, output));
      } catch (error) {
        runtime.tasks.queueTask(() => callback(error));
      }
    };
  const callbackFunctions = Object.entries(codecs).map(
    ([name, codec]) => [name.replace(/Sync$/, ""), createCallbackFunction(codec)] as const,
  );
  return { ...codecs, ...Object.fromEntries(callbackFunctions) };
}
