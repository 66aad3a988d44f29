/** The files of the project that the build has besides its bundles. The engine can only read them. */

import { readFileSync } from "node:fs";

import type { AssetPaths } from "./messages.js";

/** What the bundler writes to `assets.json`. Paths are absolute, and `/` is the project's directory. */
interface AssetIndex {
  /** The name of each asset's file in the build. */
  files: Record<string, string>;
  /** The directories of the assets, and of the modules that ask for their own location. */
  directories: string[];
}

let index: AssetIndex | undefined;

function getIndex(): AssetIndex {
  return (index ??= JSON.parse(readFileSync("assets.json", "utf8")) as AssetIndex);
}

/** `path` is absolute and normalized, as in the other functions. */
export function readAsset(path: string): Buffer | undefined {
  const fileName = getIndex().files[path];
  return fileName === undefined ? undefined : readFileSync(fileName);
}

export function isAssetDirectory(path: string): boolean {
  return getIndex().directories.includes(path);
}

export function listAssetPaths(): AssetPaths {
  const { files, directories } = getIndex();
  return { files: Object.keys(files), directories };
}
