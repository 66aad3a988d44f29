/**
 * Makes each module of the host register its top-level definitions with src/host/isolation/host-objects.ts.
 * An engine can reach a class through any instance, so a list by hand would miss some.
 */

import { readFileSync } from "node:fs";

const DEFINITION_PATTERN = /^(?:export )?(?:abstract |async )?(class|function|const)\*? (\w+)/gm;

export const HOST_DEFINITIONS_BANNER = '"use strict"; const hostDefinitions = [];';

/** Returns true unless `source` only calls the function `name`. @param {string} source @param {string} name */
function isUsedAsValue(source, name) {
  return new RegExp(String.raw`(?<!\w|[^.]\.|\x60|const )${name}\b(?![(<\x60])`).test(source);
}

/** @type {import("esbuild").Plugin} */
export const HOST_DEFINITIONS_PLUGIN = {
  name: "host definitions",
  setup(build) {
    build.onLoad({ filter: /src[/\\]host[/\\].*\.ts$/ }, ({ path: file }) => {
      // No engine can reach the guard itself.
      if (/isolation[/\\][\w-]+\.ts$/.test(file)) return undefined;
      const source = readFileSync(file, "utf8");
      const names = [...source.matchAll(DEFINITION_PATTERN)]
        .filter(([text, kind, name = ""]) => {
          return text.startsWith("export") || kind === "class" || isUsedAsValue(source, name);
        })
        .map(([, , name]) => name);
      const registration = `hostDefinitions.push({ ${[...new Set(names)].join()} });`;
      return { contents: `${source}\n${registration}`, loader: "ts" };
    });
  },
};
