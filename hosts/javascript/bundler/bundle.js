/**
 * Bundles a project for `syncsim build`: `node bundle.js PROJECT_DIRECTORY OUTPUT_DIRECTORY`.
 *
 * It writes `host.cjs` (the child process), `watchdog.cjs` (which locates a hang), `debugger-maps.cjs`, each
 * bundle with its source map, sources and line table, the assets, and an index of both. The output does
 * not depend on the project's location.
 */

import { readFileSync, writeFileSync } from "node:fs";
import { SourceMap } from "node:module";
import path from "node:path";

import * as esbuild from "esbuild";

import { analyzeInWorker } from "./analysis-worker.js";
import { writeCoverageMap } from "./coverage.js";
import { addGlobalChecks } from "./global-checks.js";
import { HOST_DEFINITIONS_BANNER, HOST_DEFINITIONS_PLUGIN } from "./host-definitions.js";
import { bundleIndexedDb } from "./indexed-db.js";
import { Assets, decodeUrlPath, isFile, LOCATION_MARKERS } from "./locations.js";
import { createMissingImportPlugin } from "./missing-imports.js";
import { defineModuleObjects } from "./module-objects.js";
import { createPlugin, resolveToFailure, SDK_DIRECTORY, WS_ADDONS } from "./plugin.js";
import { bundlePolyfills } from "./polyfills.js";
import { createPrelude, createReactNativePlugin, REACT_NATIVE_OPTIONS } from "./react-native.js";
import { readSettings } from "./settings.js";
import { splitSourceMap } from "./source-map-blocks.js";
import {
  createStrictModePlugin,
  insertStrictFunction,
  listSloppyModules,
  removeAddedDirectives,
  STRICT_MODE_IMPORTS,
} from "./strict-mode.js";

/**
 * @typedef {object} Project
 * @property {string} directory
 * @property {string} outputDirectory
 * @property {import("./settings.js").Settings} settings
 * @property {Assets} assets
 */

const NODE_TARGET = "node20";
const BACKEND_BUNDLE = "backend.js";
const DEPENDENCY_PATTERN = /(^|\/)(node_modules|\.syncsim)\/|\.wasm$/;
/** The lookup in esbuild's helper for `require("./" + name)`, which knows no default extension. */
const GLOB_LOOKUP_PATTERN = /(?<=^var __glob = .*\n {2}var \w+ = )(\w+)\[(\w+)\]/m;
const GLOB_LOOKUP = '["", ".js", ".json", "/index.js"].map((end) => $1[$2 + end]).find(Boolean)';

/**
 * Returns the index of the source, and the line and the column in it, at which each line of `code` starts.
 * @param {string} code @param {SourceMap} sourceMap
 */
function createLineTable(code, sourceMap) {
  const { payload } = sourceMap;
  const sourceIndexes = new Map(payload.sources.map((source, index) => [source, index]));
  const entries = code.split("\n").flatMap((text, line) => {
    const entry = sourceMap.findEntry(line, Math.max(text.search(/\S/), 0));
    if (!("originalSource" in entry)) return [payload.sources.length, line + 1, 1];
    const sourceIndex = sourceIndexes.get(entry.originalSource) ?? 0;
    return [sourceIndex, entry.originalLine + 1, entry.originalColumn + 1];
  });
  return new Uint32Array(entries);
}

/**
 * Returns the text of each of `sources` for a debugger, or `null` for a dependency or for generated code.
 * @param {Project} project @param {string[]} sources
 */
function readOwnSources(project, sources) {
  return sources.map((source) => {
    const file = path.resolve(project.directory, source);
    return DEPENDENCY_PATTERN.test(source) || !isFile(file) ? null : readFileSync(file, "utf8");
  });
}

/**
 * Bundles the module `entry` in memory. All code is strict unless there is a `strictModePlugin`.
 * @param {Project} project @param {string} fileName @param {string} entry @param {import("./settings.js").Platform} platform
 * @param {import("esbuild").LogLevel} logLevel @param {import("esbuild").Plugin} [strictModePlugin]
 */
function createBundle(project, fileName, entry, platform, logLevel, strictModePlugin) {
  const directive = strictModePlugin ? "" : '"use strict";';
  const mayRunOnNode =
    platform === "node" || (fileName === "engine.js" && !project.settings.backend);
  const isApp = platform === "react-native";
  const prelude = isApp ? createPrelude(project.directory) : "";
  // Source map paths are relative to `outfile`, so it is in the project and is never written.
  return esbuild.build({
    absWorkingDir: project.directory,
    entryPoints: ["syncsim:entry"],
    outfile: fileName,
    write: false,
    bundle: true,
    metafile: true,
    format: "esm",
    // Positions in `error.stack` are then the same under every version of Node.
    target: NODE_TARGET,
    platform: isApp ? "browser" : platform,
    ...(isApp && REACT_NATIVE_OPTIONS),
    alias: project.settings.alias,
    external: WS_ADDONS,
    banner: { js: `(async function (syncsimImports, require) { ${directive}` },
    footer: { js: "})" },
    define: { ...LOCATION_MARKERS, ...(isApp && { "process.env.NODE_ENV": '"production"' }) },
    legalComments: "none",
    sourcemap: "external",
    sourcesContent: false,
    logLevel,
    plugins: [
      ...(strictModePlugin ? [strictModePlugin] : []),
      ...(isApp ? [createReactNativePlugin(project.settings.alias)] : []),
      createPlugin(
        entry,
        project.outputDirectory,
        mayRunOnNode,
        strictModePlugin ? STRICT_MODE_IMPORTS : prelude,
      ),
      createMissingImportPlugin(resolveToFailure),
    ],
  });
}

/**
 * Writes the bundle `fileName` of the module `entry`, and returns its entry for bundles.json.
 * @param {Project} project @param {string} fileName @param {string} entry @param {import("./settings.js").Platform} platform
 * @param {import("esbuild").LogLevel} logLevel
 */
async function writeBundle(project, fileName, entry, platform, logLevel = "error") {
  let bundle = await createBundle(project, fileName, entry, platform, logLevel);
  const originalMetafile = bundle.metafile;
  const sloppyModules = listSloppyModules(originalMetafile);
  const hasSloppyCode = platform === "node" && sloppyModules.length > 0;
  if (hasSloppyCode) {
    const plugin = createStrictModePlugin(originalMetafile);
    bundle = await createBundle(project, fileName, entry, platform, logLevel, plugin);
  }
  const { outputFiles, metafile } = bundle;
  const findOutput = (/** @type {string} */ extension) =>
    outputFiles.find((file) => file.path.endsWith(extension))?.text ?? "";
  let code = findOutput(".js").replace(GLOB_LOOKUP_PATTERN, GLOB_LOOKUP);
  if (hasSloppyCode)
    code = insertStrictFunction(removeAddedDirectives(code, sloppyModules, project.directory));
  if (fileName === BACKEND_BUNDLE)
    code = defineModuleObjects(code, originalMetafile, path.posix.normalize(entry));
  /** @type {unknown} */
  const sourceMap = JSON.parse(findOutput(".map"));
  const payload = /** @type {import("node:module").SourceMapPayload} */ (sourceMap);
  // They are URLs.
  payload.sources = payload.sources.map(decodeUrlPath);
  const positions = new SourceMap(payload);
  // A bundler for browsers may leave the CommonJS modules of a dependency sloppy.
  const checkedCode = await addGlobalChecks(code, (line, column) => {
    const position = positions.findEntry(line, column);
    const source = "originalSource" in position ? position.originalSource : "";
    return (
      platform !== "node" && source.includes("node_modules/") && sloppyModules.includes(source)
    );
  });
  const file = path.join(project.outputDirectory, fileName);
  writeFileSync(
    file,
    project.assets.resolveLocations(checkedCode, new Set(Object.keys(metafile.inputs))),
  );
  writeFileSync(`${file}.map`, JSON.stringify(splitSourceMap(payload)));
  writeFileSync(`${file}.sources`, JSON.stringify(readOwnSources(project, payload.sources)));
  writeFileSync(`${file}.lines`, createLineTable(code, positions));
  return { platform, entryPath: path.posix.resolve("/", entry), sources: payload.sources };
}

/**
 * Writes the bundles of the workers and their index, and returns their entries for bundles.json.
 * @param {Project} project
 */
async function writeWorkerBundles(project) {
  const { workerPaths } = project.assets;
  const listedPaths = project.settings.workers.map((entry) => path.normalize(entry));
  for (const entry of listedPaths) workerPaths.add(entry);
  /** @type {Record<string, object>} */
  const bundles = {};
  /** @type {Record<string, string>} */
  const fileNames = {};
  // A worker's own workers join the set during the loop.
  for (const entry of workerPaths) {
    const fileName = `worker-${Object.keys(bundles).length}.js`;
    const isListed = listedPaths.includes(entry);
    try {
      bundles[fileName] = await writeBundle(
        project,
        fileName,
        entry,
        "browser",
        isListed ? "error" : "silent",
      );
      const scriptPath = path.posix.resolve("/", entry);
      // Starting either of two scripts with one path is `unsupported`.
      fileNames[scriptPath] = scriptPath in fileNames ? "" : fileName;
    } catch (error) {
      // The engine may never start a worker of a dependency. If it does, that is `unsupported`.
      if (isListed) throw error;
    }
  }
  writeFileSync(path.join(project.outputDirectory, "workers.json"), JSON.stringify(fileNames));
  return bundles;
}

/** @param {string} directory @param {string} outputDirectory @param {import("./settings.js").Settings} settings */
async function bundleProject(directory, outputDirectory, settings) {
  const assets = new Assets(directory, outputDirectory);
  const project = { directory, outputDirectory, settings, assets };
  const bundles = {
    "engine.js": await writeBundle(project, "engine.js", settings.entry, settings.platform),
    ...(settings.backend && {
      [BACKEND_BUNDLE]: await writeBundle(project, BACKEND_BUNDLE, settings.backend, "node"),
    }),
    ...(await writeWorkerBundles(project)),
  };
  // A server may resolve `process.argv[1]` to tell whether it is the main module.
  if (isFile(path.resolve(directory, settings.backend))) assets.addPath(settings.backend);
  for (const file of settings.files) assets.addPath(file);
  writeFileSync(path.join(outputDirectory, "bundles.json"), JSON.stringify(bundles));
  writeCoverageMap(outputDirectory, bundles);
  writeFileSync(path.join(outputDirectory, "assets.json"), JSON.stringify(assets));
}

/** @param {string} outputDirectory */
async function bundleHost(outputDirectory) {
  await esbuild.build({
    absWorkingDir: SDK_DIRECTORY,
    entryPoints: {
      host: "src/host/main.ts",
      watchdog: "src/host/watchdog.ts",
      "debugger-maps": "src/host/debugger-maps.ts",
    },
    outdir: outputDirectory,
    outExtension: { ".js": ".cjs" },
    bundle: true,
    platform: "node",
    target: NODE_TARGET,
    external: WS_ADDONS,
    tsconfigRaw: { compilerOptions: { strict: true } },
    banner: { js: HOST_DEFINITIONS_BANNER },
    plugins: [HOST_DEFINITIONS_PLUGIN],
    logLevel: "error",
  });
}

/** Writes the variant of each bundle of a page or a server that processes can share.
 * @param {string} outputDirectory @param {import("./settings.js").Platform} platform */
async function writeSharedVariants(outputDirectory, platform) {
  // Each start of an app deletes and replaces globals, so it needs a context of its own.
  const clientNames = platform === "react-native" ? [] : ["engine.js", "indexed-db.js"];
  const files = [...clientNames, BACKEND_BUNDLE].map((name) => path.join(outputDirectory, name));
  async function writeVariant(/** @type {string} */ file) {
    const variant = await analyzeInWorker("shared-variant.js", readFileSync(file, "utf8"));
    if (typeof variant === "string") writeFileSync(`${file}.shared`, variant);
  }
  await Promise.all(files.filter(isFile).map(writeVariant));
}

try {
  const [projectDirectory = ".", outputDirectory = "."] = process.argv.slice(2);
  const settings = readSettings(projectDirectory);
  await bundleProject(path.resolve(projectDirectory), path.resolve(outputDirectory), settings);
  await bundleHost(path.resolve(outputDirectory));
  await bundleIndexedDb(path.resolve(outputDirectory), NODE_TARGET);
  await bundlePolyfills(path.resolve(outputDirectory), NODE_TARGET);
  await writeSharedVariants(path.resolve(outputDirectory), settings.platform);
} catch (error) {
  // esbuild has printed its own errors, with their source lines.
  if (error instanceof Error && !("errors" in error)) console.error(error.message);
  process.exitCode = 1;
}
