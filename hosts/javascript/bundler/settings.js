/** The `syncsim` object of a project's package.json. */

import { readFileSync } from "node:fs";
import path from "node:path";

/**
 * @typedef {object} Settings
 * @property {string} entry The module whose default export is the engine.
 * @property {"browser" | "node"} platform The platform of `entry` and of the clients.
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

/** @param {string} projectDirectory @returns {Settings} */
export function readSettings(projectDirectory) {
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
