// Reproduces a defect of Evolu without syncsim, in real Chromium: `node reproduce.js NAME`.
// The page runs reproduce-page.js, and needs no relay.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import path from "node:path";

import { buildSync } from "esbuild";

import { printPageResult } from "../chromium.js";

const resolvePath = (/** @type {string} */ file) => path.join(import.meta.dirname, file);

/** @param {string} file */
function bundleModule(file) {
  const entryPoints = [resolvePath(file)];
  const [script] = buildSync({
    entryPoints,
    bundle: true,
    format: "esm",
    write: false,
  }).outputFiles;
  return () => script.text;
}

await printPageResult(createServer(), {
  "/page.js": bundleModule("reproduce-page.js"),
  "/Db.worker.js": bundleModule("node_modules/@evolu/web/dist/src/local-first/Db.worker.js"),
  "/sqlite3.wasm": () =>
    readFileSync(resolvePath("node_modules/@evolu/sqlite-wasm/sqlite-wasm/jswasm/sqlite3.wasm")),
});
