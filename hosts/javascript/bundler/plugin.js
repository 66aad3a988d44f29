/** Resolves what a bundle takes from the host: the SDK, Node's modules, `ws` and wasm files. */

import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createRequire, isBuiltin } from "node:module";
import path from "node:path";

export const SDK_DIRECTORY = path.dirname(import.meta.dirname);
/** The optional native addons of `ws`. */
export const WS_ADDONS = ["bufferutil", "utf-8-validate"];
/** Native addons and their loaders. They are missing, so a package falls back to JavaScript if it can. */
const ADDON_PATTERN =
  /^(bindings|node-gyp-build.*|(@mapbox\/)?node-pre-gyp)$|\/(build|prebuilds)\/.*\.node$/;
/** The namespace of generated modules. Stack traces omit their frames. */
export const NAMESPACE = "syncsim";

/** Writes `bytes` to a file of the build, and returns its name. @param {Uint8Array} bytes @param {string} extension @param {string} outputDirectory */
export function writeContent(bytes, extension, outputDirectory) {
  const fileName = createHash("sha256").update(bytes).digest("hex").slice(0, 16) + extension;
  writeFileSync(path.join(outputDirectory, fileName), bytes);
  return fileName;
}

/**
 * Returns the directory of the `ws` package that a module in `directory` would import, or that of the
 * SDK's own. Its variant for browsers only throws, so a bundle with a server gets the one for Node.
 * @param {string} directory
 */
function findWsDirectory(directory) {
  const paths = [directory, SDK_DIRECTORY];
  return path.dirname(createRequire(import.meta.url).resolve("ws/package.json", { paths }));
}

/** Every port reaches a server, so one that is given neither a port nor an HTTP server picks a port. */
const WS_MODULE = `
  const ws = (module.exports = require("./index.js"));
  ws.Server = ws.WebSocketServer = class WebSocketServer extends ws.Server {
    constructor(options = {}, onListening) {
      const hasListener = options.noServer || typeof options.server?.listen === "function";
      super(hasListener ? options : { ...options, server: null, port: options.port ?? 0 }, onListening);
      if (!hasListener) this._server.shouldUpgrade = (request) => this.shouldHandle(request);
    }
  };`;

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

/**
 * Returns the module that Vite makes of an import of `file` with `suffix`, if it knows that suffix.
 * @param {string} file @param {string} suffix
 */
function generateViteModule(file, suffix) {
  const url = `new URL(${JSON.stringify(file)}, import.meta.url)`;
  if (suffix === "?url") return `export default ${url}.href;`;
  const className = { "?worker": "Worker", "?sharedworker": "SharedWorker" }[suffix];
  return (
    className && `export default function (options) { return new ${className}(${url}, options); }`
  );
}

/** Resolves `name` to a module whose evaluation throws, as `require` does for a missing one. @param {string} name */
export function resolveToFailure(name) {
  return { path: `addon ${name}`, namespace: NAMESPACE };
}

/**
 * `mayRunOnNode` is false for a bundle that only a browser evaluates.
 * @param {string} entry @param {string} outputDirectory @param {boolean} mayRunOnNode
 * @param {string} firstImports The statements that precede the import of `entry`.
 * @returns {import("esbuild").Plugin}
 */
export function createPlugin(entry, outputDirectory, mayRunOnNode, firstImports) {
  return {
    name: "syncsim",
    setup(build) {
      const resolveDir = build.initialOptions.absWorkingDir ?? "";
      build.onResolve({ filter: ADDON_PATTERN }, ({ path: name }) => resolveToFailure(name));
      build.onLoad({ filter: /^addon /, namespace: NAMESPACE }, ({ path: name }) => ({
        contents: `module.exports = syncsimImports.loadAddon(${JSON.stringify(name.slice("addon ".length))});`,
      }));
      build.onResolve({ filter: /^[^./]/ }, ({ path: name, resolveDir: directory }) => {
        if (name === "syncsim") return { path: path.join(SDK_DIRECTORY, "src/index.ts") };
        if (name in (build.initialOptions.alias ?? {})) return undefined;
        if (name === "ws" && mayRunOnNode) {
          const wsPath = path.relative(resolveDir, findWsDirectory(directory));
          return { path: `ws in ${wsPath}`, namespace: NAMESPACE };
        }
        if (name !== "syncsim:entry" && !isBuiltin(name)) return undefined;
        return { path: name.replace(/^(node|syncsim):/, ""), namespace: NAMESPACE };
      });
      build.onLoad({ filter: /^entry$/, namespace: NAMESPACE }, () => ({
        contents: `${firstImports}import * as entry from ${JSON.stringify(`./${entry}`)};
          syncsimImports.exportEntry(entry);`,
        resolveDir,
      }));
      build.onLoad({ filter: /^ws in /, namespace: NAMESPACE }, ({ path: name }) => ({
        contents: WS_MODULE,
        resolveDir: path.resolve(resolveDir, name.slice("ws in ".length)),
      }));
      build.onLoad({ filter: /./, namespace: NAMESPACE }, ({ path: name }) => ({
        contents: `module.exports = syncsimImports.loadModule(${JSON.stringify(name)});`,
      }));
      build.onLoad({ filter: /./ }, ({ path: file, suffix }) => {
        const contents = generateViteModule(`./${path.basename(file)}`, suffix);
        return contents ? { contents, resolveDir: path.dirname(file) } : undefined;
      });
      build.onLoad({ filter: /\.wasm$/ }, ({ path: file, suffix }) => {
        const bytes = readFileSync(file);
        const fileName = writeContent(bytes, ".wasm", outputDirectory);
        const contents =
          suffix === "?module"
            ? `export default syncsimImports.getWasmModule("${fileName}");`
            : generateWasmModule(bytes, fileName);
        return { contents, resolveDir: path.dirname(file) };
      });
    },
  };
}
