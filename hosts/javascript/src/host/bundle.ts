/** The files that `syncsim build` made from the project. They are in the working directory. */

import { readFileSync } from "node:fs";
import type { Script } from "node:vm";

import { findSharedScript, getScript } from "./scripts.js";
import { BlockSourceMap, type SourceMapBlocks } from "./source-map.js";

import { changeHostObjects, guardHostObject } from "./isolation/host-objects.js";

export type Platform = "browser" | "node" | "react-native";

/** What the bundler writes to `bundles.json`, by the file name of each bundle. */
type BundleIndex = Record<string, { platform: Platform; entryPath: string; sources: string[] }>;

/** The entry module, with the definition of the engine. */
export const ENGINE_BUNDLE = "engine.js";
/** The server's own entry point, if the project has one. */
export const BACKEND_BUNDLE = "backend.js";
/** A bundle's line table has the index of a source, a line and a column for each of its lines. */
const LINE_ENTRY_BYTES = 12;
/** A position beyond this column is in minified code, where a line alone locates nothing. */
const MAX_FORMATTED_COLUMN = 200;
const NUMBERED_IDENTIFIER_PATTERN = /(?<![\w$])[A-Za-z_$][\w$]*\d(?![\w$])/g;

function formatLocation(source: string, line: number, column: number): string {
  return column > MAX_FORMATTED_COLUMN ? `${source}:${line}:${column}` : `${source}:${line}`;
}

export class Bundle {
  readonly #sources: string[];
  readonly #originalNames = new Map<string, string | undefined>();
  #code: string | undefined;
  #lines: string[] | undefined;
  #sourceMap: BlockSourceMap | undefined;
  #lineTable: Buffer | undefined;

  constructor(
    readonly fileName: string,
    readonly platform: Platform,
    readonly entryPath: string,
    sources: string[],
  ) {
    this.#sources = sources;
  }

  /** The code is compiled once, and evaluated in the context of each node. */
  getScript(): Script {
    return getScript(this.fileName);
  }

  /** Returns the variant that several processes can evaluate in one context, if the bundle has one. */
  findSharedScript(): Script | undefined {
    return findSharedScript(this.fileName);
  }

  readLines(): readonly string[] {
    return (this.#lines ??= this.#getCode().split("\n"));
  }

  /** `line` counts from 1, as all lines and columns here do. */
  readLine(line: number): string {
    return this.readLines()[line - 1] ?? "";
  }

  /** Returns where `text` first occurs. */
  findPosition(text: string): [line: number, column: number] | undefined {
    const index = this.#getCode().indexOf(text);
    if (index < 0) return undefined;
    const lines = this.#getCode().slice(0, index).split("\n");
    return [lines.length, (lines.at(-1) ?? "").length + 1];
  }

  /** Returns the `file:line` of a position, unless that is generated code. */
  findSourceLocation(line: number, column: number): string | undefined {
    const entry = this.#getSourceMap().findEntry(line - 1, column - 1);
    if (!entry || entry.originalSource.startsWith("syncsim:")) return undefined;
    return formatLocation(entry.originalSource, entry.originalLine + 1, entry.originalColumn + 1);
  }

  /** Removes the number that the bundler appends to an identifier if another module has it too. */
  restoreNames(functionName: string): string {
    return functionName.replace(NUMBERED_IDENTIFIER_PATTERN, (identifier) => {
      if (!this.#originalNames.has(identifier))
        this.#originalNames.set(identifier, this.#findOriginalName(identifier));
      return this.#originalNames.get(identifier) ?? identifier;
    });
  }

  /** Returns the `file:line` at which `line` starts, without the cost of parsing the source map. */
  findLineStart(line: number): string {
    this.#lineTable ??= readFileSync(`${this.fileName}.lines`);
    const offset = (line - 1) * LINE_ENTRY_BYTES;
    const source = this.#sources[this.#lineTable.readUInt32LE(offset)] ?? this.fileName;
    const sourceLine = this.#lineTable.readUInt32LE(offset + 4);
    return formatLocation(source, sourceLine, this.#lineTable.readUInt32LE(offset + 8));
  }

  /** The source map has a name at each occurrence of a renamed identifier. */
  #findOriginalName(identifier: string): string | undefined {
    for (const [lineIndex, text] of this.readLines().entries()) {
      if (!text.includes(identifier)) continue;
      for (const match of text.matchAll(NUMBERED_IDENTIFIER_PATTERN)) {
        if (match[0] !== identifier) continue;
        const entry: object = this.#getSourceMap().findEntry(lineIndex, match.index) ?? {};
        const name = "name" in entry ? entry.name : undefined;
        if (typeof name === "string" && identifier.startsWith(name)) return name;
      }
    }
    return undefined;
  }

  #getSourceMap(): BlockSourceMap {
    return (this.#sourceMap ??= new BlockSourceMap(
      JSON.parse(readFileSync(`${this.fileName}.map`, "utf8")) as SourceMapBlocks,
    ));
  }

  #getCode(): string {
    return (this.#code ??= readFileSync(this.fileName, "utf8"));
  }
}

let bundles: Map<unknown, Bundle> | undefined;
let workerFileNames: Record<string, string> | undefined;
const wasmModules = new Map<string, object>();

function getBundlesByFileName(): Map<unknown, Bundle> {
  return (bundles ??= new Map(
    Object.entries(JSON.parse(readFileSync("bundles.json", "utf8")) as BundleIndex).map(
      ([name, { platform, entryPath, sources }]) => [
        name,
        new Bundle(name, platform, entryPath, sources),
      ],
    ),
  ));
}

export function listBundles(): Bundle[] {
  return [...getBundlesByFileName().values()];
}

/**
 * V8 reports a script to a new debugger with the context that has run it last, and Chrome DevTools hides the scripts
 * of all but the main context, as those of browser extensions. Running a bundle only creates its function.
 */
export function bindBundlesToMainContext(): void {
  for (const bundle of listBundles()) {
    try {
      bundle.getScript().runInThisContext();
    } catch {
      // The node that evaluates this bundle gets the same `SyntaxError`.
    }
  }
}

/** Returns the bundle whose file is `fileName`, if the build has it. */
export function findBundle(fileName: unknown): Bundle | undefined {
  return getBundlesByFileName().get(fileName);
}

export function getEngineBundle(): Bundle {
  return findBundle(ENGINE_BUNDLE) as Bundle;
}

/** Returns an imported `.wasm` file. All nodes share its code, but not its instances. */
export function getWasmModule(fileName: string): object {
  const module =
    wasmModules.get(fileName) ??
    changeHostObjects(() =>
      guardHostObject(new WebAssembly.Module(readFileSync(fileName)), fileName),
    );
  wasmModules.set(fileName, module);
  return module;
}

/** Returns the bundle of the worker whose script has the absolute `path` in the project. */
export function findWorkerBundle(path: string): Bundle | undefined {
  workerFileNames ??= JSON.parse(readFileSync("workers.json", "utf8")) as Record<string, string>;
  return findBundle(workerFileNames[path]);
}
