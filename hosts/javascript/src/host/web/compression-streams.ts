/** `CompressionStream` and `DecompressionStream`, on the codecs of the simulated `node:zlib`. */

import { constants } from "node:zlib";

import { getActiveRealm } from "../active-realm.js";
import { copyBytes, toBuffer } from "../bytes.js";
import { createCodec } from "../node/zlib.js";

/** The classes of `node:zlib` that compress and decompress each format. */
const FORMATS: Partial<Record<string, [string, string]>> = {
  deflate: ["Deflate", "Inflate"],
  "deflate-raw": ["DeflateRaw", "InflateRaw"],
  gzip: ["Gzip", "Gunzip"],
};

function createTransformer(format: string, isCompressing: boolean) {
  const name = FORMATS[format]?.[isCompressing ? 0 : 1];
  if (!name) throw new TypeError(`unsupported compression format "${format}"`);
  const codec = createCodec(name, {});
  const convertChunk = (
    chunk: unknown,
    controller: TransformStreamDefaultController,
    mode: number,
  ): void => {
    try {
      for (const output of codec(toBuffer(chunk), mode)) controller.enqueue(copyBytes(output));
    } catch (cause) {
      throw new TypeError((cause as Error).message, { cause });
    }
  };
  // A browser converts a chunk at once, and Node on its thread pool.
  const runConversion = (...parameters: Parameters<typeof convertChunk>) => {
    const { completionDelays, isBrowser } = getActiveRealm();
    if (isBrowser) return convertChunk(...parameters);
    const conversion = Promise.resolve().then(() => convertChunk(...parameters));
    return completionDelays.delayOutcome("node:zlib", conversion);
  };
  return {
    transform: (chunk: unknown, controller: TransformStreamDefaultController) =>
      runConversion(chunk, controller, constants.Z_NO_FLUSH),
    flush: (controller: TransformStreamDefaultController) =>
      runConversion("", controller, constants.Z_FINISH),
  };
}

export class CompressionStream extends TransformStream {
  constructor(format: string) {
    super(createTransformer(format, true));
  }
}

export class DecompressionStream extends TransformStream {
  constructor(format: string) {
    super(createTransformer(format, false));
  }
}
