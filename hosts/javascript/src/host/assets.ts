/** The files of the project that the build has besides its bundles. The engine can only read them. */

import { readFileSync } from "node:fs";

import type { AssetPaths } from "./messages.js";
import { getActiveRuntime } from "./runtime.js";

/** What the bundler writes to `assets.json`. Paths are absolute, and `/` is the project's directory. */
interface AssetIndex {
  /** The name of each asset's file in the build, or `null` if different files have its path. */
  files: Record<string, string | null>;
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
  if (fileName === null) {
    const api = `the path ${path}, which stands for files inside and outside the project,`;
    return getActiveRuntime().rejectUnsupported(api, "rename one of them");
  }
  return fileName === undefined ? undefined : readFileSync(fileName);
}

export function isAssetDirectory(path: string): boolean {
  return getIndex().directories.includes(path);
}

export function listAssetPaths(): AssetPaths {
  const { files, directories } = getIndex();
  return { files: Object.keys(files), directories };
}
