/**
 * `node:fs` on the device's disk. An asynchronous function takes effect at once and calls back in a
 * task, unless it has to wait for a sync. The streams are Node's own.
 */

import * as nodeFs from "node:fs";
import { promisify } from "node:util";

import type { RealmServices } from "../../active-realm.js";
import { Descriptors } from "./descriptors.js";
import { FileOperations } from "./operations.js";
import { createPromiseFunctions, type FileFunctions } from "./promises.js";

type Callback = (error: unknown, ...results: unknown[]) => void;
type FileFunction = FileFunctions[string];

/** These also pass their buffer to the callback, and `promisify` gives both results these names. */
const RESULT_NAMES: Partial<Record<string, [string, string]>> = {
  read: ["bytesRead", "buffer"],
  readv: ["bytesRead", "buffers"],
  write: ["bytesWritten", "buffer"],
  writev: ["bytesWritten", "buffers"],
};
const DEFAULT_READ_BYTES = 16_384;

/** Only the asynchronous `read` may have its buffer among its options, or have none. */
function insertReadBuffer([descriptor, ...rest]: unknown[]): unknown[] {
  if (ArrayBuffer.isView(rest[0])) return [descriptor, ...rest];
  const options = Object(rest[0]) as { buffer?: unknown };
  return [descriptor, options.buffer ?? Buffer.alloc(DEFAULT_READ_BYTES), options];
}

function createCallbackFunction(
  { runtime }: RealmServices,
  descriptors: Descriptors,
  name: string,
  operation: FileFunction,
): FileFunction {
  const resultNames = RESULT_NAMES[name];
  function runOperation(...given: unknown[]): void {
    const callback = typeof given.at(-1) === "function" ? (given.pop() as Callback) : undefined;
    const parameters = name === "read" ? insertReadBuffer(given) : given;
    const queueCallback = (error: unknown, ...results: unknown[]): void =>
      runtime.tasks.queueTask(() => callback?.(error, ...results));
    const syncs: Promise<void>[] = (descriptors.startedSyncs = []);
    try {
      const result = operation(...parameters);
      const results = result === undefined ? [] : [result, ...(resultNames ? [parameters[1]] : [])];
      if (syncs.length === 0) queueCallback(null, ...results);
      else Promise.all(syncs).then(() => queueCallback(null, ...results), queueCallback);
    } catch (error) {
      // As in Node, an invalid argument is thrown at once.
      if (!(error as NodeJS.ErrnoException).syscall) throw error;
      queueCallback(error);
    } finally {
      descriptors.startedSyncs = undefined;
    }
  }
  if (!resultNames) return runOperation;
  const runWithPromise = (...parameters: unknown[]) =>
    new Promise((resolve, reject) => {
      runOperation(...parameters, (error: Error | null, count: number, buffer: unknown) => {
        if (error) reject(error);
        else resolve({ [resultNames[0]]: count, [resultNames[1]]: buffer });
      });
    });
  return Object.assign(runOperation, { [promisify.custom]: runWithPromise });
}

/** Returns Node's `ReadStream` or `WriteStream` on `fs`. Libraries also call it on their own objects. */
function createStreamClass(fs: FileFunctions, Base: { prototype: object }): FileFunction {
  function FileStream(this: unknown, path: unknown, given?: unknown): unknown {
    const options = (
      typeof given === "string" ? { encoding: given } : { ...(given as object) }
    ) as {
      fd?: number | { fd: number; close(): Promise<void> } | null;
    };
    const { fd: file } = options;
    const handleOptions = typeof file === "object" &&
      file !== null && {
        fd: file.fd,
        fs: { ...fs, close: (_: number, done: () => void) => void file.close().then(done, done) },
      };
    const stream: unknown = this instanceof FileStream ? this : Object.create(Base.prototype);
    Reflect.apply(Base as never, stream, [path, { fs, ...options, ...handleOptions }]);
    return stream;
  }
  FileStream.prototype = Base.prototype;
  return FileStream;
}

/** Returns the simulated exports of `node:fs`, with those of `node:fs/promises` in `promises`. */
export function createFileSystemExports(realm: RealmServices): { promises: object } {
  const descriptors = new Descriptors(realm);
  const operations = new FileOperations(descriptors, realm);
  const fs: FileFunctions = {};
  for (const name of Object.getOwnPropertyNames(FileOperations.prototype)) {
    if (name === "constructor") continue;
    const operation = (Reflect.get(operations, name) as FileFunction).bind(operations);
    fs[`${name}Sync`] = operation;
    fs[name] = createCallbackFunction(realm, descriptors, name, operation);
  }
  for (const name of ["realpath", "realpathSync"])
    Object.assign(fs[name] ?? {}, { native: fs[name] });
  function existsSync(path: unknown): boolean {
    try {
      operations.access(path);
      return true;
    } catch {
      return false;
    }
  }
  function exists(path: unknown, callback: (isPresent: boolean) => void): void {
    const isPresent = existsSync(path);
    realm.runtime.tasks.queueTask(() => callback(isPresent));
  }
  Reflect.set(
    exists,
    promisify.custom,
    (path: unknown) => new Promise((done) => exists(path, done)),
  );
  const ReadStream = createStreamClass(fs, nodeFs.ReadStream);
  const WriteStream = createStreamClass(fs, nodeFs.WriteStream);
  Object.assign(fs, { exists, existsSync, ReadStream, WriteStream });
  Object.assign(fs, { createReadStream: ReadStream, createWriteStream: WriteStream });
  return { ...fs, promises: createPromiseFunctions(fs) };
}
