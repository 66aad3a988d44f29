/** The functions of `node:fs` in their synchronous form, without the suffix `Sync`. */

import { constants, Dirent, type Stats } from "node:fs";
import { constants as osConstants } from "node:os";
import { dirname, join, resolve } from "node:path/posix";
import { fileURLToPath } from "node:url";
import { types } from "node:util";

import type { RealmServices } from "../../active-realm.js";
import { toBuffer } from "../../bytes.js";
import type { Metadata } from "../../protocol.js";
import { createFileError, createNodeError } from "../system-error.js";
import { type Descriptors, parseFlags } from "./descriptors.js";
import { createStats } from "./stats.js";
import { ignoreMissing, Tree } from "./tree.js";

interface Options {
  encoding?: BufferEncoding | "buffer" | null;
  flag?: number | string;
  flush?: boolean;
  force?: boolean;
  recursive?: boolean;
  withFileTypes?: boolean;
  throwIfNoEntry?: boolean;
  bigint?: boolean;
}

interface Range {
  offset?: number | null;
  length?: number | null;
  position?: number | bigint | null;
}

const { EINVAL } = osConstants.errno;
const MAX_FILE_BYTES = 2 ** 30;
/** libuv's types of directory entries. */
const ENTRY_TYPES = { file: 1, directory: 2 };

function convertPath(path: unknown): string {
  if (path instanceof URL) return fileURLToPath(path);
  if (typeof path === "string" || ArrayBuffer.isView(path)) return toBuffer(path).toString();
  const message = `The "path" argument must be a string, a Buffer or a URL. Received ${typeof path}`;
  throw createNodeError("ERR_INVALID_ARG_TYPE", message, TypeError);
}

/** A string in place of the options is their encoding, and a number is a mode. */
export function parseOptions(options: unknown): Options {
  return typeof options === "string"
    ? { encoding: options as BufferEncoding }
    : (Object(options) as Options);
}

function convertView(view: unknown): Buffer {
  if (ArrayBuffer.isView(view)) return toBuffer(view);
  const message = `The "buffer" argument must be a Buffer, a TypedArray or a DataView. Received ${typeof view}`;
  throw createNodeError("ERR_INVALID_ARG_TYPE", message, TypeError);
}

export function encodeData(data: unknown, encoding: unknown): Buffer {
  return typeof data === "string"
    ? Buffer.from(data, encoding as BufferEncoding)
    : convertView(data);
}

function convertPosition(position: unknown): number | undefined {
  const isNumber = typeof position === "number" || typeof position === "bigint";
  return isNumber && position >= 0 ? Number(position) : undefined;
}

/** `time` is a `Date` or seconds. As in Node, a negative number is `nowMillis`. */
function convertToMicros(time: unknown, nowMillis: number): number {
  const millis = types.isDate(time) ? time.getTime() : Number(time ?? NaN) * 1000;
  if (!Number.isFinite(millis)) {
    const message = `The "time" argument must be a Date or a time in seconds. Received ${String(time)}`;
    throw createNodeError("ERR_INVALID_ARG_TYPE", message, TypeError);
  }
  const micros = Math.round((typeof time === "number" && time < 0 ? nowMillis : millis) * 1000);
  return Math.min(Math.max(micros, 0), Number.MAX_SAFE_INTEGER);
}

/** `parameters` are an offset, a length and a position, or one object with them. */
function selectRange(view: unknown, parameters: unknown[]): [Buffer, number | undefined] {
  const [first, length, position] = parameters;
  const isObject = typeof first === "object" && first !== null;
  const range = (isObject ? first : { offset: first, length, position }) as Range;
  const offset = range.offset ?? 0;
  const bytes = convertView(view);
  const end = typeof range.length === "number" ? offset + range.length : bytes.length;
  if (end !== offset && !(offset >= 0 && offset < end && end <= bytes.length)) {
    const message = `The bytes ${offset} to ${end} are out of range. The buffer has ${bytes.length}`;
    throw createNodeError("ERR_OUT_OF_RANGE", message, RangeError);
  }
  return [bytes.subarray(offset, end), convertPosition(range.position)];
}

/** Every public method is a function of the module. */
export class FileOperations {
  readonly #descriptors: Descriptors;
  readonly #tree: Tree;
  readonly #realm: RealmServices;

  constructor(descriptors: Descriptors, realm: RealmServices) {
    this.#descriptors = descriptors;
    this.#tree = new Tree(descriptors);
    this.#realm = realm;
  }

  open(path: unknown, flags?: number | string | null): number {
    return this.#tree.open(convertPath(path), parseFlags(flags ?? "r"));
  }

  close(descriptor: number): void {
    this.#descriptors.close(descriptor);
  }

  read(descriptor: number, view: unknown, ...rest: unknown[]): number {
    const [target, position] = selectRange(view, rest);
    return this.#descriptors.read(descriptor, target.length, position).copy(target);
  }

  readv(descriptor: number, views: unknown[], position?: unknown): number {
    const start = convertPosition(position);
    const readView = (sum: number, view: unknown) =>
      sum + this.read(descriptor, view, { position: start === undefined ? null : start + sum });
    return views.reduce(readView, 0);
  }

  write(descriptor: number, data: unknown, ...rest: unknown[]): number {
    const [bytes, position] =
      typeof data === "string"
        ? [encodeData(data, rest[1]), convertPosition(rest[0])]
        : selectRange(data, rest);
    this.#descriptors.write(descriptor, bytes, position);
    return bytes.length;
  }

  writev(descriptor: number, views: unknown[], position?: unknown): number {
    return this.write(descriptor, Buffer.concat(views.map(convertView)), { position });
  }

  readFile(file: unknown, options?: unknown): Buffer | string {
    const { encoding, flag = "r" } = parseOptions(options);
    const content = this.#useFile(file, flag, (fd) => this.#descriptors.read(fd, MAX_FILE_BYTES));
    return encoding && encoding !== "buffer" ? content.toString(encoding) : content;
  }

  writeFile(file: unknown, data: unknown, options?: unknown): void {
    const { encoding, flag, flush } = parseOptions(options);
    const bytes = encodeData(data, encoding);
    this.#useFile(file, flag || "w", (descriptor) => {
      this.#descriptors.write(descriptor, bytes);
      if (flush) this.fsync(descriptor);
    });
  }

  appendFile(file: unknown, data: unknown, options?: unknown): void {
    const { encoding, flag, flush } = parseOptions(options);
    this.writeFile(file, data, { encoding, flag: flag || "a", flush });
  }

  copyFile(source: unknown, target: unknown, mode = 0): void {
    const flag = mode & constants.COPYFILE_EXCL ? "wx" : "w";
    this.writeFile(target, this.readFile(source), { flag });
  }

  fsync(descriptor: number): void {
    this.#descriptors.sync(descriptor);
  }

  fdatasync(descriptor: number): void {
    this.#descriptors.sync(descriptor);
  }

  ftruncate(descriptor: number, length = 0): void {
    this.#descriptors.truncate(descriptor, Math.max(length, 0));
  }

  truncate(file: unknown, length?: number): void {
    this.#useFile(file, "r+", (descriptor) => this.ftruncate(descriptor, length));
  }

  fstat(descriptor: number, options?: Options): Stats {
    return createStats(this.#realm, this.#descriptors.getMetadata(descriptor), options?.bigint);
  }

  stat(path: unknown, options?: Options): Stats | undefined {
    return this.#getStats(path, "stat", options);
  }

  /** The disk has no symbolic links. */
  lstat(path: unknown, options?: Options): Stats | undefined {
    return this.#getStats(path, "lstat", options);
  }

  readlink(path: unknown): never {
    this.#findPath(path, "readlink");
    throw createFileError(EINVAL, "readlink", convertPath(path));
  }

  realpath(path: unknown): string {
    this.#findPath(path, "lstat");
    return resolve(convertPath(path));
  }

  /** The process is root, so no mode or owner restricts it. */
  access(path: unknown): void {
    this.#findPath(path, "access");
  }

  chmod(path: unknown): void {
    this.#findPath(path, "chmod");
  }

  chown(path: unknown): void {
    this.#findPath(path, "chown");
  }

  fchmod(descriptor: number): void {
    this.#descriptors.getMetadata(descriptor);
  }

  fchown(descriptor: number): void {
    this.#descriptors.getMetadata(descriptor);
  }

  utimes(path: unknown, accessTime: unknown, modificationTime: unknown): void {
    this.#findPath(path, "utime");
    this.#useFile(path, "r", (descriptor) =>
      this.futimes(descriptor, accessTime, modificationTime),
    );
  }

  lutimes(path: unknown, accessTime: unknown, modificationTime: unknown): void {
    this.utimes(path, accessTime, modificationTime);
  }

  futimes(descriptor: number, accessTime: unknown, modificationTime: unknown): void {
    const nowMillis = this.#realm.global.Date.now();
    this.#descriptors.setTimes(descriptor, {
      access_micros: convertToMicros(accessTime, nowMillis),
      modification_micros: convertToMicros(modificationTime, nowMillis),
    });
  }

  /** With `recursive`, it returns the first directory that it has created. */
  mkdir(path: unknown, options?: unknown): string | undefined {
    const text = convertPath(path);
    if (!parseOptions(options).recursive) {
      this.#tree.createDirectory(text);
      return undefined;
    }
    if (ignoreMissing(() => this.#tree.getMetadata(text, "mkdir"))?.is_directory) return undefined;
    const firstPath = this.mkdir(dirname(text), options);
    this.#tree.createDirectory(text);
    return firstPath ?? text;
  }

  mkdtemp(prefix: unknown): string {
    const path =
      convertPath(prefix) + this.#realm.runtime.random.fillBytes(Buffer.alloc(3)).toString("hex");
    this.#tree.createDirectory(path);
    return path;
  }

  readdir(path: unknown, options?: unknown): (Buffer | Dirent | string)[] {
    const { encoding, recursive, withFileTypes } = parseOptions(options);
    const root = convertPath(path);
    const entries: (Buffer | Dirent | string)[] = [];
    const directories = [""];
    for (const directory of directories) {
      const parent = directory ? join(root, directory) : root;
      for (const name of this.#tree.listDirectory(parent)) {
        const entryPath = join(directory, name);
        const isDirectory =
          (recursive || withFileTypes) && this.#tree.getMetadata(join(parent, name)).is_directory;
        if (recursive && isDirectory) directories.push(entryPath);
        const type = isDirectory ? ENTRY_TYPES.directory : ENTRY_TYPES.file;
        if (withFileTypes) entries.push(Reflect.construct(Dirent, [name, type, parent]) as Dirent);
        else entries.push(encoding === "buffer" ? Buffer.from(entryPath) : entryPath);
      }
    }
    return entries;
  }

  rename(from: unknown, to: unknown): void {
    this.#tree.rename(convertPath(from), convertPath(to));
  }

  unlink(path: unknown): void {
    this.#tree.removeFile(convertPath(path));
  }

  rmdir(path: unknown, options?: Options): void {
    if (options?.recursive) this.rm(path, options);
    else this.#tree.removeDirectory(convertPath(path));
  }

  rm(path: unknown, { force, recursive }: Options = {}): void {
    const text = convertPath(path);
    const stats = this.lstat(text, { throwIfNoEntry: !force });
    if (!stats) return;
    if (!stats.isDirectory()) return this.#tree.removeFile(text);
    if (!recursive) {
      const message = `Path is a directory: rm returned EISDIR (is a directory) ${text}`;
      throw Object.assign(createNodeError("ERR_FS_EISDIR", message), { syscall: "rm" });
    }
    for (const name of this.#tree.listDirectory(text)) this.rm(join(text, name), { recursive });
    this.#tree.removeDirectory(text);
  }

  #findPath(path: unknown, syscall: string): Metadata {
    return this.#tree.getMetadata(convertPath(path), syscall);
  }

  #getStats(path: unknown, syscall: string, options?: Options): Stats | undefined {
    const getStats = () => createStats(this.#realm, this.#findPath(path, syscall), options?.bigint);
    return options?.throwIfNoEntry === false ? ignoreMissing(getStats) : getStats();
  }

  /** `file` is a descriptor, or a path that is opened with `flags` for the time of `operation`. */
  #useFile<Result>(
    file: unknown,
    flags: number | string,
    operation: (descriptor: number) => Result,
  ) {
    if (typeof file === "number") return operation(file);
    const descriptor = this.open(file, flags);
    try {
      return operation(descriptor);
    } finally {
      this.close(descriptor);
    }
  }
}
