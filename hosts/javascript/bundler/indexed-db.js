/** Bundles the IndexedDB that each node evaluates in its own context on first use. */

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
    define: { "globalThis.setImmediate": "syncsimHost.queueTask" },
    // The library's fields, such as `onsuccess`, are then assigned, and do not hide our accessors.
    loader: { ".js": "ts" },
    tsconfigRaw: { compilerOptions: { strict: true, useDefineForClassFields: false } },
    logLevel: "error",
    plugins: [INTERNALS_PLUGIN],
  });
}
