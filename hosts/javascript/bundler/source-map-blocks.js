/**
 * Divides a source map into blocks of lines that are decoded independently. An execution that fails needs only
 * a few positions, and decoding the whole map of a large bundle takes longer than a small execution.
 */

import { decode, encode } from "@jridgewell/sourcemap-codec";

const BLOCK_LINE_COUNT = 256;

/** Returns what src/host/source-map.ts reads. @param {import("node:module").SourceMapPayload} payload */
export function splitSourceMap({ sources, names, mappings }) {
  const lines = decode(mappings);
  const blocks = Array.from({ length: Math.ceil(lines.length / BLOCK_LINE_COUNT) }, (_, index) =>
    encode(lines.slice(index * BLOCK_LINE_COUNT, (index + 1) * BLOCK_LINE_COUNT)),
  );
  return { sources, names, blockLineCount: BLOCK_LINE_COUNT, blocks };
}
