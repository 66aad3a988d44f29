/**
 * Bundles a project for `syncsim build`: `node bundle.js PROJECT_DIRECTORY OUTPUT_DIRECTORY`.
 *
 * It writes `host.cjs` (the child process), `watchdog.cjs` (which locates a hang), `engine.js`
 * with its source map, and the imported `.wasm` files. The output does not depend on the project's location.
 */

import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { isBuiltin } from "node:module";
import path from "node:path";

import * as esbuild from "esbuild";

/**
 * The `syncsim` object of the project's package.json.
 * @typedef {object} Settings
 * @property {string} entry The module whose default export is the engine.
 * @property {"browser" | "node"} platform Which variant of each package to bundle.
 * @property {Record<string, string>} alias Packages to replace by other packages or files.
 */

/** @type {Settings} */
const DEFAULT_SETTINGS = { entry: "src/engine.ts", platform: "browser", alias: {} };
const SDK_DIRECTORY = path.dirname(import.meta.dirname);
const NODE_TARGET = "node20";
/** The namespace of generated modules. Stack traces omit their frames. */
const NAMESPACE = "syncsim";

/** @param {string} projectDirectory @returns {Settings} */
function readSettings(projectDirectory) {
  const bytes = readFileSync(path.join(projectDirectory, "package.json"));
  // The decoder drops a byte order mark, which npm accepts too.
  /** @type {unknown} */
  const manifest = JSON.parse(new TextDecoder().decode(bytes));
  const { syncsim: settings = {} } = /** @type {{ syncsim?: Partial<Settings> }} */ (manifest);
  const unknownKey = Object.keys(settings).find((key) => !(key in DEFAULT_SETTINGS));
  if (unknownKey !== undefined) {
    const keys = Object.keys(DEFAULT_SETTINGS).join(", ");
    throw new Error(`package.json has the unknown key "syncsim.${unknownKey}"; expected ${keys}`);
  }
  return { ...DEFAULT_SETTINGS, ...settings };
}

/**
 * Returns a module that instantiates `bytes` and has its exports, as the WebAssembly ESM
 * integration specifies and as the output of wasm-bindgen for bundlers expects.
 * @param {Uint8Array} bytes @param {string} fileName
 */
function generateWasmModule(bytes, fileName) {
  const module = new WebAssembly.Module(bytes);
  const importPaths = [...new Set(WebAssembly.Module.imports(module).map((entry) => entry.module))];
  const specifiers = importPaths.map((importPath) => JSON.stringify(importPath));
  const imports = specifiers.map((specifier, index) => `${specifier}: import${index}`).join();
  return [
    ...specifiers.map((specifier, index) => `import * as import${index} from ${specifier};`),
    `const module = syncsimImports.getWasmModule("${fileName}");`,
    `const { exports } = new WebAssembly.Instance(module, { ${imports} });`,
    ...WebAssembly.Module.exports(module).map(({ name }, index) => {
      const literal = JSON.stringify(name);
      return `const export${index} = exports[${literal}]; export { export${index} as ${literal} };`;
    }),
  ].join("\n");
}

/** @param {string} entry @param {string} outputDirectory @returns {esbuild.Plugin} */
function createPlugin(entry, outputDirectory) {
  return {
    name: "syncsim",
    setup(build) {
      const resolveDir = build.initialOptions.absWorkingDir;
      build.onResolve({ filter: /^[^./]/ }, ({ path: name }) => {
        if (name === "syncsim") return { path: path.join(SDK_DIRECTORY, "src/index.ts") };
        if (name !== "syncsim:entry" && name !== "ws" && !isBuiltin(name)) return undefined;
        if (name in (build.initialOptions.alias ?? {})) return undefined;
        return { path: name.replace(/^(node|syncsim):/, ""), namespace: NAMESPACE };
      });
      build.onLoad({ filter: /^entry$/, namespace: NAMESPACE }, () => ({
        contents: `import engine from ${JSON.stringify(`./${entry}`)};
          syncsimImports.exportEngine(engine);`,
        resolveDir,
      }));
      build.onLoad({ filter: /./, namespace: NAMESPACE }, ({ path: name }) => ({
        contents: `module.exports = syncsimImports.loadModule(${JSON.stringify(name)});`,
      }));
      build.onLoad({ filter: /\.wasm$/ }, ({ path: file, suffix }) => {
        const bytes = readFileSync(file);
        const fileName = `${createHash("sha256").update(bytes).digest("hex").slice(0, 16)}.wasm`;
        writeFileSync(path.join(outputDirectory, fileName), bytes);
        const contents =
          suffix === "?module"
            ? `export default syncsimImports.getWasmModule("${fileName}");`
            : generateWasmModule(bytes, fileName);
        return { contents, resolveDir: path.dirname(file) };
      });
    },
  };
}

/** @param {string} projectDirectory @param {string} outputDirectory */
async function bundleEngine(projectDirectory, outputDirectory) {
  const { entry, platform, alias } = readSettings(projectDirectory);
  // Source map paths are relative to `outfile`, so it is in the project and is never written.
  const { outputFiles } = await esbuild.build({
    absWorkingDir: projectDirectory,
    entryPoints: ["syncsim:entry"],
    outfile: "engine.js",
    write: false,
    bundle: true,
    format: "esm",
    // Positions in `error.stack` are then the same under every version of Node.
    target: NODE_TARGET,
    platform,
    alias,
    banner: { js: '(async function (syncsimImports) { "use strict";' },
    footer: { js: "})" },
    define: { "import.meta.url": '"file:///engine.js"', "import.meta": "{}" },
    legalComments: "none",
    sourcemap: "external",
    sourcesContent: false,
    logLevel: "error",
    plugins: [createPlugin(entry, outputDirectory)],
  });
  for (const file of outputFiles) {
    writeFileSync(path.join(outputDirectory, path.basename(file.path)), file.contents);
  }
}

/** @param {string} projectDirectory @param {string} outputDirectory */
async function bundleHost(projectDirectory, outputDirectory) {
  await esbuild.build({
    absWorkingDir: SDK_DIRECTORY,
    entryPoints: { host: "src/host/main.ts", watchdog: "src/host/watchdog.ts" },
    outdir: outputDirectory,
    outExtension: { ".js": ".cjs" },
    bundle: true,
    platform: "node",
    target: NODE_TARGET,
    define: { SYNCSIM_PLATFORM: JSON.stringify(readSettings(projectDirectory).platform) },
    tsconfigRaw: { compilerOptions: { strict: true } },
    logLevel: "error",
  });
}

try {
  const [projectDirectory = ".", outputDirectory = "."] = process.argv.slice(2);
  await bundleEngine(path.resolve(projectDirectory), path.resolve(outputDirectory));
  await bundleHost(path.resolve(projectDirectory), path.resolve(outputDirectory));
} catch (error) {
  // esbuild has printed its own errors, with their source lines.
  if (error instanceof Error && !("errors" in error)) console.error(error.message);
  process.exitCode = 1;
}
