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
import { createStats, DEFAULT_PERMISSIONS } from "./stats.js";
import { ignoreMissing, Tree } from "./tree.js";

interface Options {
  encoding?: BufferEncoding | "buffer" | null;
  flag?: number | string;
  flush?: boolean;
  force?: boolean;
  mode?: number | string | null;
  recursive?: boolean;
  signal?: AbortSignal;
  withFileTypes?: boolean;
  throwIfNoEntry?: boolean;
  bigint?: boolean;
}

interface Range {
  offset?: number | null;
  length?: number | null;
  position?: number | bigint | null;
}

const { EACCES, EINVAL } = osConstants.errno;
const PERMISSION_BITS = 0o7777;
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
  if (typeof options === "number") return { mode: options };
  return typeof options === "string"
    ? { encoding: options as BufferEncoding }
    : (Object(options) as Options);
}

/** Returns the error of a call whose `options` have an aborted signal. */
export function findAbortError(options: unknown): Error | undefined {
  const { signal } = parseOptions(options);
  if (!signal?.aborted) return undefined;
  const error = createNodeError("ABORT_ERR", "The operation was aborted");
  return Object.assign(error, { name: "AbortError", cause: signal.reason as unknown });
}

/** `mode` is a number or octal digits. */
function parseMode(mode: unknown): number {
  const value = typeof mode === "string" && /^[0-7]+$/.test(mode) ? parseInt(mode, 8) : mode;
  if (typeof value === "number" && value >>> 0 === value) return value & PERMISSION_BITS;
  const code =
    { number: "ERR_OUT_OF_RANGE", string: "ERR_INVALID_ARG_VALUE" }[typeof mode as string] ??
    "ERR_INVALID_ARG_TYPE";
  const message = `The argument 'mode' must be a 32-bit unsigned integer or an octal string. Received ${String(mode)}`;
  throw createNodeError(code, message, typeof mode === "number" ? RangeError : TypeError);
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

  open(path: unknown, flags?: number | string | null, mode?: unknown): number {
    const text = convertPath(path);
    const flagBits = parseFlags(flags ?? "r");
    const permissions = this.#applyUmask(mode ?? 0o666);
    const needsMode =
      flagBits & constants.O_CREAT &&
      permissions !== DEFAULT_PERMISSIONS.file &&
      !ignoreMissing(() => this.#findPath(text, "open"));
    const descriptor = this.#tree.open(text, flagBits);
    if (needsMode) this.fchmod(descriptor, permissions);
    return descriptor;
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
    const { encoding, flag, flush, mode } = parseOptions(options);
    const bytes = encodeData(data, encoding);
    const writeBytes = (descriptor: number): void => {
      this.#descriptors.write(descriptor, bytes);
      if (flush) this.fsync(descriptor);
    };
    this.#useFile(file, flag || "w", writeBytes, mode);
  }

  appendFile(file: unknown, data: unknown, options?: unknown): void {
    const { encoding, flag, flush, mode } = parseOptions(options);
    this.writeFile(file, data, { encoding, flag: flag || "a", flush, mode });
  }

  copyFile(source: unknown, target: unknown, mode = 0): void {
    const flag = mode & constants.COPYFILE_EXCL ? "wx" : "w";
    this.writeFile(target, this.readFile(source), { flag });
    this.chmod(target, this.#getStats(source, "copyfile")?.mode);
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

  /** The process is root, so a mode restricts only the execution of a file. */
  access(path: unknown, mode?: number): void {
    const { is_directory: isDirectory } = this.#findPath(path, "access");
    if (isDirectory || !((mode ?? 0) & constants.X_OK)) return;
    if (!((this.#getStats(path, "access")?.mode ?? 0) & 0o111))
      throw createFileError(EACCES, "access", convertPath(path));
  }

  chmod(path: unknown, mode: unknown): void {
    const permissions = parseMode(mode);
    this.#findPath(path, "chmod");
    this.#useFile(path, "r", (descriptor) => this.fchmod(descriptor, permissions));
  }

  chown(path: unknown): void {
    this.#findPath(path, "chown");
  }

  fchmod(descriptor: number, mode: unknown): void {
    this.#descriptors.setPermissions(descriptor, parseMode(mode));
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
    const { mode, recursive } =
      typeof options === "string" ? { mode: options } : parseOptions(options);
    if (!recursive) {
      this.#createDirectory(text, mode);
      return undefined;
    }
    if (ignoreMissing(() => this.#tree.getMetadata(text, "mkdir"))?.is_directory) return undefined;
    const firstPath = this.mkdir(dirname(text), options);
    this.#createDirectory(text, mode);
    return firstPath ?? text;
  }

  mkdtemp(prefix: unknown): string {
    const path =
      convertPath(prefix) + this.#realm.runtime.random.fillBytes(Buffer.alloc(3)).toString("hex");
    this.#createDirectory(path, 0o700);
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

  #applyUmask(mode: unknown): number {
    return parseMode(mode) & ~this.#realm.runtime.umask;
  }

  #createDirectory(path: string, mode: unknown): void {
    const permissions = this.#applyUmask(mode ?? 0o777);
    this.#tree.createDirectory(path);
    if (permissions !== DEFAULT_PERMISSIONS.directory) this.chmod(path, permissions);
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
    mode?: unknown,
  ) {
    if (typeof file === "number") return operation(file);
    const descriptor = this.open(file, flags, mode);
    try {
      return operation(descriptor);
    } finally {
      this.close(descriptor);
    }
  }
}
