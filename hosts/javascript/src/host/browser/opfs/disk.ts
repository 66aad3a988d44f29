/**
 * The calls of the origin private file system on the device's disk, with a browser's exceptions.
 *
 * Chromium keeps the names in a database that it never syncs, and each file's content in a numbered file.
 * Here the names are a tree of empty files, whose inodes number the files with the content. So `flush`
 * makes no name durable, and a name whose content a power loss has removed counts as absent.
 */

import { constants } from "node:os";

import type { RealmServices } from "../../active-realm.js";
import type { LockMode } from "../../messages.js";
import type { Call, FileTimes, Metadata, OpenMode } from "../../protocol.js";
import { RESERVED_PREFIX } from "../../storage.js";
import { scheduleJournalCommit } from "../journal-commit.js";
import { shuffleNames } from "../listing-order.js";
import { getLockClient } from "../lock-table.js";
import { createDomException } from "../../web/dom-exception.js";
import { getContentVersion, recordModification } from "./content-versions.js";

export const ROOT_PATH = `/${RESERVED_PREFIX}opfs`;
const CONTENT_DIRECTORY = `${ROOT_PATH}-content`;
/** The name of a new file until its content exists. */
const SWAP_PATH = `${ROOT_PATH}-swap`;

const { EBADF, EFBIG, EISDIR, ENOENT, ENOSPC, ENOTDIR, ENOTEMPTY } = constants.errno;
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
  return createDomException(`the file operation has failed with errno ${errno}`, name);
}

interface Entry {
  contentPath: string;
  metadata: Metadata;
}

interface FileVersion {
  content: symbol;
  times: FileTimes;
}

export class PrivateDisk {
  constructor(readonly realm: RealmServices) {}

  makeCall(call: Call): unknown {
    if (this.realm.lifetime.hasEnded) throw createException(EBADF);
    const { result, errno } = this.realm.runtime.makeCall(call);
    if (errno === constants.errno.ENAMETOOLONG)
      this.realm.runtime.rejectUnsupported("a name of over 255 bytes in OPFS", "use its hash");
    if (errno) throw createException(errno);
    return result;
  }

  /** Runs `operation` in a later task, as a browser does after a round trip to its own process. */
  runAsync<Value>(operation: () => Value | Promise<Value>): Promise<Value> {
    const { completionDelays, global, lifetime } = this.realm;
    const { tab } = getLockClient(this.realm);
    return new global.Promise<void>((resolve) =>
      completionDelays.delayOrderedCallback("OPFS", () =>
        tab.queueTask(lifetime.guardCallback(resolve)),
      ),
    ).then(operation);
  }

  /** For a file, the result describes its content. */
  getMetadata(path: string): Metadata {
    return this.#getEntry(path).metadata;
  }

  listDirectory(path: string): string[] {
    const names = this.makeCall({ type: "list_directory", path }) as string[];
    return shuffleNames(this.realm, names).filter((name) => this.#findEntry(`${path}/${name}`));
  }

  /** Does nothing if `path` exists. */
  createDirectory(path: string): void {
    if (!this.#findEntry(path)) this.makeCall({ type: "create_directory", path });
  }

  /** Does nothing if the file `path` exists. */
  createFile(path: string): void {
    const entry = this.#findEntry(path);
    if (entry?.metadata.is_directory) throw createException(EISDIR);
    if (!entry) this.replaceFile(path, Buffer.alloc(0));
  }

  /** Returns `path`, and for a directory everything in it, each directory after its content. */
  listTree(path: string): [path: string, metadata: Metadata][] {
    const metadata = this.getMetadata(path);
    const names = metadata.is_directory ? this.listDirectory(path) : [];
    return [...names.flatMap((name) => this.listTree(`${path}/${name}`)), [path, metadata]];
  }

  /** Opens the content of the existing file `path`. */
  openFile(path: string): number {
    return this.#openPath(this.#getEntry(path).contentPath, "existing");
  }

  closeFile(handle: number): void {
    this.realm.runtime.makeCall({ type: "close_handle", handle });
  }

  readRange(handle: number, offset: number, maxLength: number): Buffer {
    return this.makeCall({ type: "read_handle", handle, offset, max_length: maxLength }) as Buffer;
  }

  readFile(path: string): Buffer {
    const handle = this.openFile(path);
    try {
      return this.readRange(handle, 0, this.getMetadata(path).length);
    } finally {
      this.closeFile(handle);
    }
  }

  getFileVersion(path: string): FileVersion {
    const { inode } = this.getMetadata(path);
    const times = this.makeCall({ type: "get_file_times", inode }) as FileTimes;
    return { content: getContentVersion(this.realm, inode), times };
  }

  /**
   * Gives `path` a new file with `content`. A crash of the browser leaves the old or the new one. An unchanged copy
   * keeps the `version` of its source.
   */
  replaceFile(path: string, content: Buffer, version?: FileVersion): void {
    this.getMetadata(path.slice(0, path.lastIndexOf("/")));
    if (!this.#findMetadata(CONTENT_DIRECTORY))
      this.makeCall({ type: "create_directory", path: CONTENT_DIRECTORY });
    if (this.#findMetadata(SWAP_PATH)) this.makeCall({ type: "remove_file", path: SWAP_PATH });
    this.closeFile(this.#openPath(SWAP_PATH, "create_new"));
    const contentPath = this.#getContentPath(SWAP_PATH, this.#findMetadata(SWAP_PATH)?.inode ?? 0);
    const handle = this.#openPath(contentPath, "create_new");
    try {
      if (content.length > 0)
        this.makeCall({ type: "write_handle", handle, offset: 0, data: content });
      if (version) {
        const { access_micros, modification_micros } = version.times;
        this.makeCall({ type: "set_file_times", handle, access_micros, modification_micros });
      }
    } finally {
      this.closeFile(handle);
    }
    this.moveFile(SWAP_PATH, path);
    recordModification(this.realm, this.getMetadata(path).inode, version?.content);
  }

  moveFile(from: string, to: string): void {
    this.getMetadata(from);
    if (from !== to) this.#changeName(to, { type: "rename_path", from, to });
  }

  removeFile(path: string): void {
    this.#changeName(path, { type: "remove_file", path });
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

  #openPath(path: string, mode: OpenMode): number {
    return this.makeCall({ type: "open_path", path, access: "read_write", mode }) as number;
  }

  #findMetadata(path: string): Metadata | undefined {
    if (this.realm.lifetime.hasEnded) throw createException(EBADF);
    const { result, errno } = this.realm.runtime.makeCall({ type: "get_path_metadata", path });
    if (errno && errno !== ENOENT) throw createException(errno);
    return errno ? undefined : (result as Metadata);
  }

  /** A name that is older than `CONTENT_DIRECTORY` is from a saved previous build, and has its own content. */
  #getContentPath(path: string, inode: number): string {
    const firstInode = this.#findMetadata(CONTENT_DIRECTORY)?.inode ?? Infinity;
    return inode < firstInode ? path : `${CONTENT_DIRECTORY}/${inode}`;
  }

  /** As in Chromium, it removes a name that has lost its content. */
  #findEntry(path: string): Entry | undefined {
    const name = this.#findMetadata(path);
    if (!name || name.is_directory) return name && { contentPath: path, metadata: name };
    const contentPath = this.#getContentPath(path, name.inode);
    const metadata = this.#findMetadata(contentPath);
    if (!metadata) this.realm.runtime.makeCall({ type: "remove_file", path });
    return metadata && { contentPath, metadata };
  }

  #getEntry(path: string): Entry {
    const entry = this.#findEntry(path);
    if (!entry) throw createException(ENOENT);
    return entry;
  }

  /** Makes `call`, which replaces or removes the name `path`, and deletes the content that it had. */
  #changeName(path: string, call: Call): void {
    const contentPath = this.#findEntry(path)?.contentPath ?? path;
    this.makeCall(call);
    if (contentPath === path) return;
    // An error leaves garbage.
    this.realm.runtime.makeCall({ type: "remove_file", path: contentPath });
    scheduleJournalCommit(this.realm, CONTENT_DIRECTORY);
  }
}
