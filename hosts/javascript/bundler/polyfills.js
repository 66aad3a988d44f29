/** Bundles the modules of core-js that a realm evaluates when it first uses a built-in which V8 lacks. */

import { readFileSync } from "node:fs";
import path from "node:path";

import * as esbuild from "esbuild";

import { SDK_DIRECTORY } from "./plugin.js";

function listModules() {
  /** @type {unknown} */
  const table = JSON.parse(
    readFileSync(path.join(SDK_DIRECTORY, "src/host/web/polyfills.json"), "utf8"),
  );
  return Object.values(/** @type {Record<string, Record<string, string>>} */ (table))
    .flatMap((members) => Object.values(members))
    .flatMap((modules) => modules.split(" "));
}

/** @param {string} outputDirectory @param {string} target */
export async function bundlePolyfills(outputDirectory, target) {
  const loaders = listModules().map(
    (name) => `"${name}": () => require("core-js/modules/es.${name}.js")`,
  );
  await esbuild.build({
    absWorkingDir: SDK_DIRECTORY,
    stdin: { contents: `module.exports = { ${loaders.join()} };`, resolveDir: SDK_DIRECTORY },
    outfile: path.join(outputDirectory, "polyfills.js"),
    bundle: true,
    globalName: "loaders",
    target,
    preserveSymlinks: true,
    // A draw from the node's generator would make later random numbers depend on the version of Node.
    define: { "Math.random": "getFixedNumber" },
    banner: { js: "(function (getFixedNumber) {" },
    footer: { js: "return loaders; })(() => 0.5)" },
    logLevel: "error",
  });
}
