/** The files that `syncsim build` made from the project. They are in the working directory. */

import { readFileSync } from "node:fs";
import { SourceMap, type SourceMapPayload } from "node:module";
import { Script } from "node:vm";

const BUNDLE_FILE = "engine.js";

let script: Script | undefined;
let sourceMap: SourceMap | undefined;
const wasmModules = new Map<string, object>();

/** Returns the engine's code. It is compiled once and evaluated in the context of each node. */
export function getScript(): Script {
  return (script ??= new Script(readFileSync(BUNDLE_FILE, "utf8"), { filename: BUNDLE_FILE }));
}

/** Returns an imported `.wasm` file. All nodes share its code, but not its instances. */
export function getWasmModule(fileName: string): object {
  const module = wasmModules.get(fileName) ?? new WebAssembly.Module(readFileSync(fileName));
  wasmModules.set(fileName, module);
  return module;
}

/** Returns the `file:line` of a position in the bundle, unless that is generated code. */
export function findSourceLocation(line: number, column: number): string | undefined {
  sourceMap ??= new SourceMap(
    JSON.parse(readFileSync(`${BUNDLE_FILE}.map`, "utf8")) as SourceMapPayload,
  );
  const entry = sourceMap.findEntry(line - 1, column - 1);
  if (!("originalSource" in entry) || entry.originalSource.startsWith("syncsim:")) return undefined;
  return `${entry.originalSource}:${entry.originalLine + 1}`;
}
