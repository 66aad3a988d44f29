/**
 * The paths that a process sees: the device's disk, and below it the build's assets. A directory of
 * the build is created on the disk when something is first put into it.
 */

import { constants } from "node:fs";
import { constants as osConstants } from "node:os";
import { dirname, resolve } from "node:path/posix";

import { isAssetDirectory, listAssets, readAsset } from "../../assets.js";
import type { Metadata } from "../../protocol.js";
import { isReservedName } from "../../storage.js";
import { createFileError } from "../system-error.js";
import { type Descriptors, getAssetMetadata } from "./descriptors.js";

const { O_CREAT, O_RDWR, O_WRONLY } = constants;
const { EEXIST, ENOENT, EROFS } = osConstants.errno;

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
  readonly #createdDirectories = new Set(["/"]);

  constructor(descriptors: Descriptors) {
    this.#descriptors = descriptors;
  }

  open(path: string, flags: number): number {
    const absolutePath = resolve(path);
    const asset = readAsset(absolutePath);
    if (asset && flags & (O_WRONLY | O_RDWR)) throw createFileError(EROFS, "open", path);
    if (asset) return this.#descriptors.openAsset(asset);
    this.#createAssetDirectory(flags & O_CREAT ? dirname(absolutePath) : absolutePath);
    return this.#descriptors.openFile(absolutePath, flags, path);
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
    const names = ignoreMissing(
      () => this.#descriptors.makeCall(call, "scandir", path) as string[],
    );
    if (!names && !isAssetDirectory(absolutePath)) throw createFileError(ENOENT, "scandir", path);
    const visibleNames = names?.filter((name) => absolutePath !== "/" || !isReservedName(name));
    return [...new Set([...(visibleNames ?? []), ...listAssets(absolutePath)])].sort();
  }

  createDirectory(path: string): void {
    const absolutePath = resolve(path);
    if (isAssetDirectory(absolutePath)) throw createFileError(EEXIST, "mkdir", path);
    this.#createAssetDirectory(dirname(absolutePath));
    this.#descriptors.makeCall({ type: "create_directory", path: absolutePath }, "mkdir", path);
  }

  removeDirectory(path: string): void {
    this.#descriptors.makeCall({ type: "remove_directory", path: resolve(path) }, "rmdir", path);
  }

  removeFile(path: string): void {
    this.#descriptors.makeCall({ type: "remove_file", path: resolve(path) }, "unlink", path);
  }

  rename(from: string, to: string): void {
    this.#createAssetDirectory(dirname(resolve(to)));
    const call = { type: "rename_path", from: resolve(from), to: resolve(to) } as const;
    this.#descriptors.makeCall(call, "rename", from, to);
  }

  /** Such a directory is part of the deployment, so it is durable before the engine uses it. */
  #createAssetDirectory(path: string): void {
    if (this.#createdDirectories.has(path) || !isAssetDirectory(path)) return;
    const descriptors = this.#descriptors;
    const parent = dirname(path);
    this.#createAssetDirectory(parent);
    if (!ignoreMissing(() => descriptors.makeCall({ type: "get_path_metadata", path }, "stat"))) {
      descriptors.makeCall({ type: "create_directory", path }, "mkdir", path);
    }
    const call = { type: "open_path", path: parent, access: "read", mode: "existing" } as const;
    const handle = descriptors.makeCall(call, "open", parent) as number;
    descriptors.makeCall({ type: "sync_handle_blocking", handle }, "fsync");
    descriptors.makeCall({ type: "close_handle", handle }, "close");
    this.#createdDirectories.add(path);
  }
}
