/** The open files of one process, and the calls on their descriptors. */

import { constants } from "node:fs";
import { constants as osConstants } from "node:os";

import type { RealmServices } from "../../active-realm.js";
import type { ByteRange } from "../../messages.js";
import type { Call, FileTimes, Metadata, OpenMode } from "../../protocol.js";
import { createFileError, createNodeError } from "../system-error.js";

const { O_APPEND, O_CREAT, O_DSYNC, O_EXCL, O_RDONLY, O_RDWR, O_SYNC, O_TRUNC, O_WRONLY } =
  constants;
const ACCESS_MASK = O_RDWR | O_WRONLY;
const FLAG_LETTERS: Record<string, number> = {
  r: O_RDONLY,
  w: O_CREAT | O_TRUNC | O_WRONLY,
  a: O_CREAT | O_APPEND | O_WRONLY,
  x: O_EXCL,
  s: O_SYNC,
  "+": O_RDWR,
};
const STDOUT = 1;
const STDERR = 2;

/** A file on the device's disk has a `handle`, and an asset has its `content`. */
type OpenFile = { flags: number; position: number } & ({ handle: number } | { content: Buffer });

/** `flags` is a number, or a text such as `"wx+"`. */
export function parseFlags(flags: number | string): number {
  if (typeof flags === "number") return flags;
  if (!/^(rs?|sr|[wa]x?|x[wa]|as|sa)\+?$/.test(flags)) {
    const message = `The argument 'flags' is invalid. Received '${flags}'`;
    throw createNodeError("ERR_INVALID_ARG_VALUE", message, TypeError);
  }
  const bits = Array.from(flags).reduce((sum, letter) => sum | (FLAG_LETTERS[letter] ?? 0), 0);
  return bits & O_RDWR ? bits & ~O_WRONLY : bits;
}

function getOpenMode(flags: number): OpenMode {
  if (!(flags & O_CREAT)) return "existing";
  if (flags & O_EXCL) return "create_new";
  return flags & O_TRUNC ? "create_or_truncate" : "create";
}

export function getAssetMetadata(content: Buffer | undefined): Metadata {
  return { inode: 0, is_directory: !content, is_linked: true, length: content?.length ?? 0 };
}

export class Descriptors {
  /** While it is set, a sync does not block, and is added to this list instead. */
  startedSyncs: Promise<void>[] | undefined;
  readonly #realm: RealmServices;
  readonly #files = new Map<number, OpenFile>();

  constructor(realm: RealmServices) {
    this.#realm = realm;
  }

  /** Returns the result of `call`, or throws Node's error for `syscall` on `paths`. */
  makeCall(call: Call, syscall: string, ...paths: string[]): unknown {
    const { result, errno } = this.#realm.runtime.makeCall(call);
    if (errno === osConstants.errno.EROFS) {
      const advice =
        "if a run outside syncsim has left it, delete it from the project; otherwise write to a copy";
      this.#realm.runtime.reportMissingApi(
        `a change of ${paths.join(" or ")}, which is part of the build,`,
        advice,
      );
    }
    if (errno) throw createFileError(errno, syscall, ...paths);
    return result;
  }

  /** `makeOpenCall` returns the handle. */
  openFile(path: string, flags: number, makeOpenCall: (call: Call) => unknown): number {
    const access = (["read", "write", "read_write"] as const)[flags & ACCESS_MASK] ?? "read_write";
    const call: Call = { type: "open_path", path, access, mode: getOpenMode(flags) };
    const handle = makeOpenCall(call) as number;
    const descriptor = this.#addFile({ handle, flags, position: 0 });
    if (flags & O_TRUNC && !(flags & O_CREAT)) this.truncate(descriptor, 0);
    return descriptor;
  }

  openAsset(content: Buffer): number {
    return this.#addFile({ content, flags: O_RDONLY, position: 0 });
  }

  close(descriptor: number): void {
    const file = this.#findFile(descriptor, "close");
    this.#files.delete(descriptor);
    if ("handle" in file) this.makeCall({ type: "close_handle", handle: file.handle }, "close");
  }

  getMetadata(descriptor: number): Metadata {
    const file = this.#findFile(descriptor, "fstat");
    if ("content" in file) return getAssetMetadata(file.content);
    return this.makeCall({ type: "get_handle_metadata", handle: file.handle }, "fstat") as Metadata;
  }

  /** Without a `position`, it reads at the descriptor's own and advances that. */
  read(descriptor: number, maxLength: number, position?: number): Buffer {
    const file = this.#findFile(descriptor, "read");
    const offset = position ?? file.position;
    let data: Buffer;
    if ("content" in file) {
      data = Buffer.from(file.content.subarray(offset, offset + maxLength));
    } else {
      const call: Call = {
        type: "read_handle",
        handle: file.handle,
        offset,
        max_length: maxLength,
      };
      data = this.makeCall(call, "read") as Buffer;
    }
    if (position === undefined) file.position += data.length;
    return data;
  }

  write(descriptor: number, bytes: Buffer, position?: number): void {
    if (descriptor === STDOUT || descriptor === STDERR) {
      return this.#realm.runtime.writeLog(bytes.toString().trimEnd());
    }
    const file = this.#findDiskFile(descriptor, "write");
    const offset = file.flags & O_APPEND ? undefined : (position ?? file.position);
    const call: Call = { type: "write_handle", handle: file.handle, offset, data: bytes };
    const end = this.makeCall(call, "write") as number;
    if (position === undefined) file.position = end;
    if (file.flags & O_DSYNC) this.sync(descriptor, { start: end - bytes.length, end });
  }

  truncate(descriptor: number, length: number): void {
    const { handle } = this.#findDiskFile(descriptor, "ftruncate");
    this.makeCall({ type: "set_handle_length", handle, length }, "ftruncate");
  }

  setTimes(
    descriptor: number,
    times: Pick<FileTimes, "access_micros" | "modification_micros">,
  ): void {
    const { handle } = this.#findDiskFile(descriptor, "futime");
    this.makeCall({ type: "set_file_times", handle, ...times }, "futime");
  }

  /** An asset keeps its own. */
  setPermissions(descriptor: number, permissions: number): void {
    const file = this.#findFile(descriptor, "fchmod");
    if ("handle" in file)
      this.makeCall({ type: "set_file_permissions", handle: file.handle, permissions }, "fchmod");
  }

  /** Without a `range`, it syncs the whole file. */
  sync(descriptor: number, range?: ByteRange): void {
    if (descriptor === STDOUT || descriptor === STDERR) return;
    const file = this.#findFile(descriptor, "fsync");
    if ("content" in file) return;
    const { handle } = file;
    if (!this.startedSyncs)
      return void this.makeCall({ type: "sync_handle_blocking", handle, range }, "fsync");
    const startSync = (sync: number) =>
      this.makeCall({ type: "start_handle_sync", handle, sync, range }, "fsync");
    this.startedSyncs.push(this.#realm.disk.trackSync(startSync));
  }

  #addFile(file: OpenFile): number {
    let descriptor = STDERR + 1;
    while (this.#files.has(descriptor)) descriptor++;
    this.#files.set(descriptor, file);
    return descriptor;
  }

  #findFile(descriptor: number, syscall: string): OpenFile {
    const file = this.#files.get(descriptor);
    if (!file) throw createFileError(osConstants.errno.EBADF, syscall);
    return file;
  }

  #findDiskFile(descriptor: number, syscall: string): OpenFile & { handle: number } {
    const file = this.#findFile(descriptor, syscall);
    if ("content" in file) throw createFileError(osConstants.errno.EBADF, syscall);
    return file;
  }
}
