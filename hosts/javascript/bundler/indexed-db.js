/** Bundles the IndexedDB that each node evaluates in its own context on first use. */

import { readFileSync } from "node:fs";
import path from "node:path";

import * as esbuild from "esbuild";

import { SDK_DIRECTORY } from "./plugin.js";

/** The module that src/host/browser/indexed-db/library.d.ts declares. */
const INTERNALS_MODULE = [
  'export * from "./index.js";',
  ...[
    "Database",
    "FakeDOMStringList",
    "FakeEvent",
    "FakeEventTarget",
    "Index",
    "ObjectStore",
    "RecordStore",
  ].map((name) => `export { default as ${name} } from "./lib/${name}.js";`),
].join("\n");

/** @typedef {Record<string, [original: string, replacement: string][]>} Replacements By file name. */

/**
 * Where the pinned library differs from Chromium.
 * @type {Replacements}
 */
const CORRECTIONS = {
  "ObjectStore.js": [
    // A failed request does not advance the key generator.
    [
      "this.keyGenerator.setIfLarger(newRecord.key);",
      "const { keyGenerator } = this, { num } = keyGenerator; rollbackLogForThisOperation.unshift(() => { keyGenerator.num = num; }); $&",
    ],
  ],
  "FDBObjectStore.js": [
    // A deleted index stays in `rawIndexes` until the earlier requests have run.
    ["if (rawIndex === undefined) {", "if (rawIndex === undefined || rawIndex.deleted) {"],
    ["rawIndex.deleted = true;", "this._indexesCache.delete(name); $&"],
    // After a rename, the scope still has the stores that the upgrade has deleted.
    ["...Array.from(transaction._scope).sort()", "...transaction.db.objectStoreNames"],
  ],
};

/**
 * Fast paths for the library, which each node runs as unoptimized code. They change no result.
 * @type {Replacements}
 */
const FAST_PATHS = {
  "cmp.js": [
    [
      "const t1 = getType(first);",
      'if (typeof first === "string" && typeof second === "string") return first === second ? 0 : first > second ? 1 : -1; $&',
    ],
  ],
  "valueToKeyWithoutThrowing.js": [
    [
      'if (typeof input === "number") {',
      'if (typeof input === "string") return input; { const key = syncsimHost.copyFlatKey(input, Array); if (key) return key; } $&',
    ],
  ],
  "FDBTransaction.js": [
    // Only an upgrade has prioritized listeners.
    ["for (const type of prioritizedListenerTypes)", 'if (mode === "versionchange") $&'],
    [
      "...Array.from(this._scope).sort()",
      "...(storeNames.length === 1 ? storeNames : [...this._scope].sort())",
    ],
  ],
  "FDBObjectStore.js": [
    [
      "...Array.from(rawObjectStore.rawIndexes.keys()).sort()",
      "...(rawObjectStore.rawIndexes.size === 0 ? [] : [...rawObjectStore.rawIndexes.keys()].sort())",
    ],
  ],
};

/** @param {string} file */
function readPatchedSource(file) {
  let source = readFileSync(file, "utf8");
  const name = path.basename(file);
  for (const [original, replacement] of [CORRECTIONS, FAST_PATHS].flatMap(
    (table) => table[name] ?? [],
  )) {
    if (!source.includes(original)) throw new Error(`${file} does not contain \`${original}\``);
    source = source.replace(original, replacement);
  }
  return source;
}

/** @type {import("esbuild").Plugin} */
const INTERNALS_PLUGIN = {
  name: "fake-indexeddb internals",
  setup(build) {
    const namespace = "fake-indexeddb";
    build.onResolve({ filter: /^fake-indexeddb:/ }, ({ path }) => ({ path, namespace }));
    build.onLoad({ filter: /./, namespace }, () => ({
      contents: INTERNALS_MODULE,
      resolveDir: path.join(SDK_DIRECTORY, "node_modules/fake-indexeddb/build/esm"),
    }));
    build.onLoad({ filter: /[/\\]binarySearchTree\.js$/ }, () => ({
      contents: "export default syncsimHost.SortedRecords;",
    }));
    build.onLoad({ filter: /fake-indexeddb.*\.js$/ }, ({ path: file }) => ({
      contents: readPatchedSource(file),
      loader: "ts",
    }));
  },
};

/** @param {string} outputDirectory @param {string} target */
export async function bundleIndexedDb(outputDirectory, target) {
  await esbuild.build({
    absWorkingDir: SDK_DIRECTORY,
    entryPoints: ["src/host/browser/indexed-db/main.ts"],
    outfile: path.join(outputDirectory, "indexed-db.js"),
    bundle: true,
    globalName: "entry",
    target,
    preserveSymlinks: true,
    banner: { js: '(function (syncsimHost, Promise) { "use strict";' },
    footer: { js: "return entry.globals; })" },
    define: {
      "globalThis.setImmediate": "syncsimHost.queueTask",
      structuredClone: "syncsimHost.cloneValue",
    },
    // The library's fields, such as `onsuccess`, are then assigned, and do not hide our accessors.
    loader: { ".js": "ts" },
    tsconfigRaw: { compilerOptions: { strict: true, useDefineForClassFields: false } },
    logLevel: "error",
    plugins: [INTERNALS_PLUGIN],
  });
}
