/** The calls of the origin private file system on the device's disk, with a browser's exceptions. */

import { constants } from "node:os";

import type { RealmServices } from "../../active-realm.js";
import type { LockMode } from "../../messages.js";
import type { Call, Metadata, OpenMode } from "../../protocol.js";
import { RESERVED_PREFIX } from "../../storage.js";
import { getLockClient } from "../lock-table.js";
import { recordModification } from "./modification-counts.js";

export const ROOT_PATH = `/${RESERVED_PREFIX}opfs`;

const { EEXIST, EFBIG, EISDIR, ENOENT, ENOSPC, ENOTDIR, ENOTEMPTY } = constants.errno;
const EXCEPTION_NAMES = new Map([
  [ENOENT, "NotFoundError"],
  [ENOTDIR, "TypeMismatchError"],
  [EISDIR, "TypeMismatchError"],
  [ENOTEMPTY, "InvalidModificationError"],
  [ENOSPC, "QuotaExceededError"],
  [EFBIG, "QuotaExceededError"],
]);

function createException(errno: number): DOMException {
  const name = EXCEPTION_NAMES.get(errno) ?? "InvalidStateError";
  return new DOMException(`the file operation has failed with errno ${errno}`, name);
}

export class PrivateDisk {
  constructor(readonly realm: RealmServices) {}

  makeCall(call: Call): unknown {
    if (this.realm.lifetime.hasEnded) throw createException(constants.errno.EBADF);
    const { result, errno } = this.realm.runtime.makeCall(call);
    if (errno) throw createException(errno);
    return result;
  }

  /** Runs `operation` in a later task, as a browser does after a round trip to its own process. */
  runAsync<Value>(operation: () => Value | Promise<Value>): Promise<Value> {
    const { global, lifetime } = this.realm;
    const { tab } = getLockClient(this.realm);
    return new global.Promise<void>((resolve) =>
      tab.queueTask(lifetime.guardCallback(resolve)),
    ).then(operation);
  }

  getMetadata(path: string): Metadata {
    return this.makeCall({ type: "get_path_metadata", path }) as Metadata;
  }

  listDirectory(path: string): string[] {
    return this.makeCall({ type: "list_directory", path }) as string[];
  }

  /** Does nothing if `path` exists. */
  createDirectory(path: string): void {
    const { errno } = this.realm.runtime.makeCall({ type: "create_directory", path });
    if (errno && errno !== EEXIST) throw createException(errno);
  }

  /** Does nothing if the file `path` exists. */
  createFile(path: string): void {
    const { errno } = this.realm.runtime.makeCall({ type: "get_path_metadata", path });
    this.closeFile(this.openFile(path, "create"));
    if (errno === ENOENT) recordModification(this.realm, this.getMetadata(path).inode);
  }

  /** Returns `path`, and for a directory everything in it, each directory after its content. */
  listTree(path: string): [path: string, metadata: Metadata][] {
    const metadata = this.getMetadata(path);
    const names = metadata.is_directory ? this.listDirectory(path) : [];
    return [...names.flatMap((name) => this.listTree(`${path}/${name}`)), [path, metadata]];
  }

  openFile(path: string, mode: OpenMode): number {
    return this.makeCall({ type: "open_path", path, access: "read_write", mode }) as number;
  }

  closeFile(handle: number): void {
    this.realm.runtime.makeCall({ type: "close_handle", handle });
  }

  readRange(handle: number, offset: number, maxLength: number): Buffer {
    return this.makeCall({ type: "read_handle", handle, offset, max_length: maxLength }) as Buffer;
  }

  readFile(path: string): Buffer {
    const handle = this.openFile(path, "existing");
    try {
      return this.readRange(handle, 0, this.getMetadata(path).length);
    } finally {
      this.closeFile(handle);
    }
  }

  /**
   * Replaces the content of `path` atomically, but not durably: Chromium renames a swap file and syncs
   * nothing. The sync here stands for ext4, which writes a file's data before a rename that replaces another.
   */
  async replaceFile(path: string, content: Buffer): Promise<void> {
    const from = `${ROOT_PATH}.swap-${++getLockClient(this.realm).tab.profile.lastId}`;
    const handle = this.openFile(from, "create_or_truncate");
    try {
      this.makeCall({ type: "write_handle", handle, offset: 0, data: content });
      await this.#syncHandle(handle);
    } finally {
      this.closeFile(handle);
    }
    this.makeCall({ type: "rename_path", from, to: path });
    recordModification(this.realm, this.getMetadata(path).inode);
  }

  checkUnlocked(path: string, mode: LockMode = "exclusive"): void {
    if (getLockClient(this.realm).isAvailable(`OPFS ${path}`, mode)) return;
    const message = `${path.slice(ROOT_PATH.length)} has an open access handle or writable stream`;
    throw new DOMException(message, "NoModificationAllowedError");
  }

  /** Returns a function that releases the lock. */
  lockFile(path: string, mode: LockMode): () => void {
    this.checkUnlocked(path, mode);
    const locks = getLockClient(this.realm);
    const lock = locks.requestLock([`OPFS ${path}`], mode);
    return () => locks.releaseLock(lock);
  }

  async #syncHandle(handle: number): Promise<void> {
    await this.realm.disk
      .trackSync((sync) => this.makeCall({ type: "start_handle_sync", handle, sync }))
      .catch(() => Promise.reject(createException(constants.errno.EIO)));
  }
}
