/** The files that `syncsim build` made from the project. They are in the working directory. */

import { readFileSync } from "node:fs";
import { SourceMap, type SourceMapPayload } from "node:module";
import { Script } from "node:vm";

const BUNDLE_FILE = "engine.js";
const FRAME_PATTERN = /^\s*at (?:(.*) \()?(?:async )?engine\.js:(\d+):(\d+)\)?$/;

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

export interface SourceFrame {
  functionName: string;
  /** `file:line`, relative to the project directory. */
  location: string;
}

/** Returns the frames of `stack` that are in the project's sources or dependencies. */
export function mapStack(stack: string): SourceFrame[] {
  sourceMap ??= new SourceMap(
    JSON.parse(readFileSync(`${BUNDLE_FILE}.map`, "utf8")) as SourceMapPayload,
  );
  const frames = [];
  for (const text of stack.split("\n")) {
    const [, functionName = "<anonymous>", line, column] = FRAME_PATTERN.exec(text) ?? [];
    if (line === undefined) continue;
    const entry = sourceMap.findEntry(Number(line) - 1, Number(column) - 1);
    if (!("originalSource" in entry) || entry.originalSource.startsWith("syncsim:")) continue;
    frames.push({ functionName, location: `${entry.originalSource}:${entry.originalLine + 1}` });
  }
  return frames;
}
