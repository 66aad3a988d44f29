/** Compares a source map in blocks with the whole one. scripts/test.d/conformance.sh runs it. */

import assert from "node:assert/strict";
import { SourceMap, type SourceMapPayload } from "node:module";
import { test } from "node:test";

import { encode, type SourceMapSegment } from "@jridgewell/sourcemap-codec";

import { splitSourceMap } from "../../bundler/source-map-blocks.js";
import { BlockSourceMap } from "../../src/host/source-map.js";

const LINE_COUNT = 1500;

/** The first lines and two whole blocks have no entry. */
function createSegments(line: number): SourceMapSegment[] {
  if (line < 3 || (line > 500 && line < 1100) || line % 7 === 0) return [];
  return [
    [2, line % 2, line * 3, 1],
    [9, 1 - (line % 2), line, 4, line % 3],
  ];
}

void test("each position has the source position and the name of the whole map", () => {
  const mappings = encode(Array.from({ length: LINE_COUNT }, (_, line) => createSegments(line)));
  const payload = {
    version: 3,
    sources: ["a.ts", "b.ts"],
    names: ["x", "y", "z"],
    mappings,
  } as SourceMapPayload;
  const whole = new SourceMap(payload);
  const blocks = new BlockSourceMap(splitSourceMap(payload));
  for (let line = 0; line < LINE_COUNT + 300; line++) {
    for (const column of [0, 2, 20]) {
      const [actual, expected] = [blocks, whole].map((map) => ({
        ...map.findEntry(line, column),
        generatedLine: 0,
      }));
      assert.deepEqual(actual, expected, `${line}:${column}`);
    }
  }
});
