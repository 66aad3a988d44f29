/** The files that `syncsim build` made from the project. They are in the working directory. */

import { readFileSync } from "node:fs";
import { SourceMap, type SourceMapPayload } from "node:module";
import { Script } from "node:vm";

export const BUNDLE_FILE = "engine.js";

let code: string | undefined;
let script: Script | undefined;
let sourceMap: SourceMap | undefined;
const wasmModules = new Map<string, object>();

function getCode(): string {
  return (code ??= readFileSync(BUNDLE_FILE, "utf8"));
}

/** `line` counts from 1. */
export function readBundleLine(line: number): string {
  return getCode().split("\n", line)[line - 1] ?? "";
}

/** Returns the line and column, from 1, at which `text` first occurs in the bundle. */
export function findBundlePosition(text: string): [line: number, column: number] | undefined {
  const index = getCode().indexOf(text);
  if (index < 0) return undefined;
  const lines = getCode().slice(0, index).split("\n");
  return [lines.length, (lines.at(-1) ?? "").length + 1];
}

/** Returns the engine's code. It is compiled once and evaluated in the context of each node. */
export function getScript(): Script {
  return (script ??= new Script(getCode(), { filename: BUNDLE_FILE }));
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
