/** Standard source maps for a debugger. This is a bundle of its own, which other executions never load. */

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { pathToFileURL } from "node:url";

import { decode, encode } from "@jridgewell/sourcemap-codec";

import type { SourceMapBlocks } from "./source-map.js";

function readJson(fileName: string): unknown {
  return JSON.parse(readFileSync(fileName, "utf8"));
}

/** The build has no sources of dependencies, so they come from the project if it has them. */
function readDependency(path: string): string | null {
  try {
    return /\.[cm]?[jt]sx?$/.test(path) ? readFileSync(path, "utf8") : null;
  } catch {
    return null;
  }
}

/** Returns a `data:` URL with the map of the bundle `fileName`, whose sources are relative to `sourceRoot`. */
export function createSourceMapUrl(fileName: string, sourceRoot: string): string {
  const { sources, names, blocks } = readJson(`${fileName}.map`) as SourceMapBlocks;
  const ownSources = readJson(`${fileName}.sources`) as (string | null)[];
  const paths = sources.map((source) => resolve(sourceRoot, source));
  const sourceMap = {
    version: 3,
    sources: paths.map((path) => pathToFileURL(path).href),
    sourcesContent: paths.map((path, index) => ownSources[index] ?? readDependency(path)),
    names,
    mappings: encode(blocks.flatMap((block) => decode(block))),
  };
  const content = Buffer.from(JSON.stringify(sourceMap)).toString("base64");
  return `data:application/json;base64,${content}`;
}
