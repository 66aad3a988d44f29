/** The `syncsim` object of a project's package.json. */

import { readFileSync } from "node:fs";
import path from "node:path";

/** @typedef {import("../src/host/bundle.js").Platform} Platform */
/** @typedef {{ name?: string, dependencies?: Record<string, string>, syncsim?: Partial<Settings> }} Manifest */

/**
 * @typedef {object} Settings
 * @property {string} entry The module whose default export is the engine.
 * @property {Platform} platform The platform of `entry` and of the clients.
 * @property {string} backend The server's own entry point, which is bundled for Node, or "".
 * @property {string[]} files Files and directories that the engine reads at run time.
 * @property {string[]} workers The scripts of workers that no `new URL(path, import.meta.url)` names.
 * @property {Record<string, string>} alias Packages to replace by other packages or files.
 */

/** @type {Settings} */
const DEFAULT_SETTINGS = {
  entry: "src/engine.ts",
  platform: "browser",
  backend: "",
  files: [],
  workers: [],
  alias: {},
};

const isText = (/** @type {unknown} */ value) => typeof value === "string";
const isPathList = (/** @type {unknown} */ value) => Array.isArray(value) && value.every(isText);
const isObject = (/** @type {unknown} */ value) =>
  typeof value === "object" && value !== null && !Array.isArray(value);

/** @type {Record<keyof Settings, [description: string, isValid: (value: unknown) => boolean]>} */
const VALID_VALUES = {
  entry: ["a path", (value) => isText(value) && value !== ""],
  platform: [
    '"browser", "node" or "react-native"',
    (value) => ["browser", "node", "react-native"].some((name) => name === value),
  ],
  backend: ["a path", isText],
  files: ["an array of paths", isPathList],
  workers: ["an array of paths", isPathList],
  alias: [
    "an object whose values are strings",
    (value) => isObject(value) && Object.values(/** @type {object} */ (value)).every(isText),
  ],
};

/** @param {string} key @param {unknown} value @param {string} description */
function createValueError(key, value, description) {
  return new Error(
    `package.json has the invalid value ${JSON.stringify(value)} for "${key}"; expected ${description}`,
  );
}

/** Reads the package.json in `directory`. @param {string} directory */
export function readManifest(directory) {
  const bytes = readFileSync(path.join(directory, "package.json"));
  // The decoder drops a byte order mark, which npm accepts too.
  /** @type {unknown} */
  const manifest = JSON.parse(new TextDecoder().decode(bytes));
  return /** @type {Manifest} */ (manifest);
}

/** @param {string} projectDirectory @returns {Settings} */
export function readSettings(projectDirectory) {
  const { syncsim: settings = {} } = readManifest(projectDirectory);
  if (!isObject(settings)) throw createValueError("syncsim", settings, "an object");
  const unknownKey = Object.keys(settings).find((key) => !Object.hasOwn(DEFAULT_SETTINGS, key));
  if (unknownKey !== undefined) {
    const keys = Object.keys(DEFAULT_SETTINGS).join(", ");
    throw new Error(`package.json has the unknown key "syncsim.${unknownKey}"; expected ${keys}`);
  }
  for (const [key, value] of Object.entries(settings)) {
    const [description, isValid] = VALID_VALUES[/** @type {keyof Settings} */ (key)];
    if (!isValid(value)) throw createValueError(`syncsim.${key}`, value, description);
  }
  return { ...DEFAULT_SETTINGS, ...settings };
}
