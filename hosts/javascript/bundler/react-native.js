/** Resolves modules as Metro does for Android, and adds the code of src/react-native to a client's bundle. */

import { readFileSync, realpathSync, statSync } from "node:fs";
import path from "node:path";

import { resolve as resolveWithMetro } from "metro-resolver";
import contextModule from "metro-resolver/private/createDefaultContext";

import { reportMissingImport } from "./missing-imports.js";
import { NAMESPACE, resolveToFailure, SDK_DIRECTORY } from "./plugin.js";
import { readManifest } from "./settings.js";

/** @typedef {import("metro-resolver").ResolutionContext} ResolutionContext */

const SOURCE_DIRECTORY = path.join(SDK_DIRECTORY, "src");
/** The packages that need the native runtime. src/react-native/modules/packages.ts has their exports. */
const REPLACED_PACKAGES = /^(react-native|expo|expo-modules-core|expo-asset)(\/|$)/;
/** Those of the default configuration of React Native. */
const METRO_SETTINGS = {
  sourceExts: ["js", "jsx", "json", "ts", "tsx"],
  mainFields: ["react-native", "browser", "main"],
  unstable_conditionNames: ["react-native"],
  unstable_conditionsByPlatform: {},
  unstable_enablePackageExports: true,
  unstable_incrementalResolution: false,
  preferNativePlatform: true,
};
/** The options of esbuild that do what Metro's transformer does. */
export const REACT_NATIVE_OPTIONS = /** @type {const} */ ({
  loader: { ".js": "jsx" },
  jsx: "automatic",
});

/** @type {ResolutionContext["fileSystemLookup"]} */
function lookUpPath(file) {
  try {
    const type = statSync(file).isDirectory() ? "d" : "f";
    return { exists: true, type, realPath: realpathSync(file) };
  } catch {
    return { exists: false };
  }
}

/** @param {string} file */
function doesFileExist(file) {
  const entry = lookUpPath(file);
  return entry.exists && entry.type === "f";
}

/** @type {ResolutionContext["getPackageForModule"]} */
function getPackageForModule(file) {
  for (let rootPath = file; path.basename(rootPath) !== "node_modules";) {
    if (doesFileExist(path.join(rootPath, "package.json"))) {
      const packageRelativePath = path.relative(rootPath, file);
      return { rootPath, packageJson: readManifest(rootPath), packageRelativePath };
    }
    if (rootPath === path.dirname(rootPath)) break;
    rootPath = path.dirname(rootPath);
  }
  return null;
}

/**
 * Returns the file of the module `name`, `""` if a package's `browser` field omits it, or `undefined` if there is none.
 * @param {string} name @param {string} originModulePath @param {boolean} isESMImport
 */
function findModule(name, originModulePath, isESMImport) {
  /** @type {Omit<ResolutionContext, "redirectModulePath">} */
  const context = {
    ...METRO_SETTINGS,
    allowHaste: false,
    assetExts: new Set(),
    customResolverOptions: {},
    dev: false,
    disableHierarchicalLookup: false,
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- the resolver still calls it
    doesFileExist,
    extraNodeModules: null,
    fileSystemLookup: lookUpPath,
    getPackage: (file) => (doesFileExist(file) ? readManifest(path.dirname(file)) : null),
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- the resolver still calls it
    getPackageForModule,
    isESMImport,
    nodeModulesPaths: [],
    originModulePath,
    resolveAsset: () => null,
    resolveHasteModule: () => null,
    resolveHastePackage: () => null,
    unstable_logWarning: () => undefined,
  };
  // Node gives the whole of a CommonJS module as its default export.
  const { default: createContext } =
    /** @type {{ default: (context: object) => ResolutionContext }} */ (
      /** @type {unknown} */ (contextModule)
    );
  try {
    const resolution = resolveWithMetro(createContext(context), name, "android");
    return resolution.type === "sourceFile" ? resolution.filePath : "";
  } catch {
    return undefined;
  }
}

/** Returns the statements that precede the import of the entry module. @param {string} projectDirectory */
export function createPrelude(projectDirectory) {
  const { dependencies = {} } = readManifest(projectDirectory);
  // Every package of Expo needs its runtime, which an app evaluates before its own code.
  const usesExpo = Object.keys(dependencies).some((name) => /^expo(-|$)/.test(name));
  return `import "sdk:react-native/globals/install.ts";${usesExpo ? 'import "expo";' : ""}`;
}

/**
 * It must precede the plugin of plugin.js, because an app has none of Node's modules.
 * @param {Record<string, string>} aliases @returns {import("esbuild").Plugin}
 */
export function createReactNativePlugin(aliases) {
  return {
    name: "react-native",
    setup(build) {
      const projectManifest = path.join(build.initialOptions.absWorkingDir ?? "", "package.json");
      // In this namespace, the SDK's frames are left out of the locations of failures.
      const resolveToSource = (/** @type {string} */ file) => ({
        path: `sdk ${file.replace(/\.js$/, ".ts")}`,
        namespace: NAMESPACE,
      });
      build.onResolve({ filter: /./ }, (request) => {
        const { importer, kind, namespace, resolveDir } = request;
        let name = request.path;
        if (name.startsWith("sdk:")) return resolveToSource(name.slice("sdk:".length));
        if (namespace === NAMESPACE && importer.startsWith("sdk ")) {
          const directory = path.posix.dirname(importer.slice("sdk ".length));
          if (name.startsWith(".")) return resolveToSource(path.posix.join(directory, name));
          return undefined;
        }
        if (/^syncsim(:entry)?$/.test(name) || importer.startsWith(SDK_DIRECTORY)) return undefined;
        let origin = namespace === "file" ? importer : path.join(resolveDir, "package.json");
        const alias = Object.keys(aliases).find((key) => `${name}/`.startsWith(`${key}/`));
        if (alias !== undefined) {
          name = `${aliases[alias] ?? ""}${name.slice(alias.length)}`;
          origin = projectManifest;
        }
        if (REPLACED_PACKAGES.test(name)) return { path: `package ${name}`, namespace: NAMESPACE };
        const isImport = kind === "import-statement" || kind === "dynamic-import";
        // TypeScript's own convention names a source by its output.
        const file =
          findModule(name, origin, isImport) ??
          (/\.tsx?$/.test(origin)
            ? findModule(name.replace(/\.js$/, ""), origin, isImport)
            : undefined);
        if (file === undefined) return reportMissingImport(request, resolveToFailure);
        return file ? { path: file } : { path: "empty module", namespace: NAMESPACE };
      });
      build.onLoad({ filter: /^sdk /, namespace: NAMESPACE }, ({ path: name }) => {
        const file = path.join(SOURCE_DIRECTORY, name.slice("sdk ".length));
        return { contents: readFileSync(file), loader: "ts", resolveDir: path.dirname(file) };
      });
      build.onLoad({ filter: /^package /, namespace: NAMESPACE }, ({ path: name }) => ({
        contents: `module.exports = require("sdk:react-native/modules/packages.ts")
          .loadPackage(${JSON.stringify(name.slice("package ".length))});`,
      }));
      build.onLoad({ filter: /^empty module$/, namespace: NAMESPACE }, () => ({ contents: "" }));
    },
  };
}
