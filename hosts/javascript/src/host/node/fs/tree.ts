/** The paths that a process sees. The runner lays the build's assets over the disk, and this reads them. */

import { constants } from "node:fs";
import { resolve } from "node:path/posix";

import { isAssetDirectory, listAssetPaths, readAsset } from "../../assets.js";
import type { Call, Metadata } from "../../protocol.js";
import { isReservedName } from "../../storage.js";
import { type Descriptors, getAssetMetadata } from "./descriptors.js";

const { O_RDWR, O_WRONLY } = constants;

/** Returns the result of `operation`, or `undefined` if its path does not exist. */
export function ignoreMissing<Result>(operation: () => Result): Result | undefined {
  try {
    return operation();
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return undefined;
    throw error;
  }
}

export class Tree {
  readonly #descriptors: Descriptors;
  #hasSentAssets = false;

  constructor(descriptors: Descriptors) {
    this.#descriptors = descriptors;
  }

  open(path: string, flags: number): number {
    const absolutePath = resolve(path);
    const asset = flags & (O_WRONLY | O_RDWR) ? undefined : readAsset(absolutePath);
    if (asset) return this.#descriptors.openAsset(asset);
    return this.#descriptors.openFile(absolutePath, flags, (call) =>
      this.#makeCall(call, "open", path),
    );
  }

  getMetadata(path: string, syscall = "stat"): Metadata {
    const absolutePath = resolve(path);
    const asset = readAsset(absolutePath);
    if (asset || isAssetDirectory(absolutePath)) return getAssetMetadata(asset);
    const call = { type: "get_path_metadata", path: absolutePath } as const;
    return this.#descriptors.makeCall(call, syscall, path) as Metadata;
  }

  listDirectory(path: string): string[] {
    const absolutePath = resolve(path);
    const call = { type: "list_directory", path: absolutePath } as const;
    const names = this.#makeCall(call, "scandir", path) as string[];
    return names.filter((name) => absolutePath !== "/" || !isReservedName(name)).sort();
  }

  createDirectory(path: string): void {
    this.#makeCall({ type: "create_directory", path: resolve(path) }, "mkdir", path);
  }

  removeDirectory(path: string): void {
    this.#makeCall({ type: "remove_directory", path: resolve(path) }, "rmdir", path);
  }

  removeFile(path: string): void {
    this.#makeCall({ type: "remove_file", path: resolve(path) }, "unlink", path);
  }

  rename(from: string, to: string): void {
    const call = { type: "rename_path", from: resolve(from), to: resolve(to) } as const;
    this.#makeCall(call, "rename", from, to);
  }

  #makeCall(call: Call, syscall: string, ...paths: string[]): unknown {
    const assets = this.#hasSentAssets ? null : listAssetPaths();
    this.#hasSentAssets = true;
    return this.#descriptors.makeCall({ type: "use_overlay", call, assets }, syscall, ...paths);
  }
}
