/**
 * `node:fs` on the device's disk. A function with a callback takes effect at once, and calls back after its
 * syncs and a delay that the seed chooses. The streams are Node's own.
 */

import * as nodeFs from "node:fs";
import { promisify } from "node:util";

import type { RealmServices } from "../../active-realm.js";
import { moveToPool } from "../../web/buffer.js";
import { guardNodeExport } from "../../isolation/host-objects.js";
import { adoptClone } from "../../web/language.js";
import { createNodeError } from "../system-error.js";
import { Descriptors } from "./descriptors.js";
import { encodeData, FileOperations, findAbortError, parseOptions } from "./operations.js";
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

/** Removes the callback and what follows it from `parameters`. Only that of `close` is optional. */
function takeCallback(name: string, parameters: unknown[]): Callback | undefined {
  const index = parameters.findIndex((parameter) => typeof parameter === "function");
  if (index >= 0) return parameters.splice(index)[0] as Callback;
  if (name === "close") return undefined;
  const message = `The "cb" argument of fs.${name} must be of type function`;
  throw createNodeError("ERR_INVALID_ARG_TYPE", message, TypeError);
}

/** As in Node, other calls may run between the opening of a path and the write, and so may an abort. */
function createWriter(fs: FileFunctions, name: string, defaultFlag: string): FileFunction {
  const writeDescriptor = fs[name] as FileFunction;
  return (file, data, ...rest) => {
    const callback = takeCallback(name, rest) as Callback;
    const { encoding, flag, flush, mode } = parseOptions(rest[0]);
    const bytes = encodeData(data, encoding);
    function writeUnlessAborted(descriptor: number, onDone: Callback): void {
      const error = findAbortError(rest[0]);
      if (error) onDone(error);
      else writeDescriptor(descriptor, bytes, { flush }, onDone);
    }
    if (typeof file === "number") return writeUnlessAborted(file, callback);
    const abortError = findAbortError(rest[0]);
    if (abortError) return callback(abortError);
    fs.open?.(file, flag || defaultFlag, mode, (openError: unknown, descriptor: number) => {
      if (openError) return callback(openError);
      writeUnlessAborted(descriptor, (writeError) =>
        fs.close?.(descriptor, (closeError: unknown) => callback(writeError ?? closeError)),
      );
    });
  };
}

/** An abort before the completion of `readFile` fails the call. */
function createReader(readFile: FileFunction): FileFunction {
  return (file, ...rest) => {
    const callback = takeCallback("readFile", rest) as Callback;
    const abortError = findAbortError(rest[0]);
    if (abortError) return callback(abortError);
    readFile(file, rest[0], (...results: Parameters<Callback>) => {
      const error = results[0] ?? findAbortError(rest[0]);
      if (error) callback(error);
      else callback(...results);
    });
  };
}

function createCallbackFunction(
  realm: RealmServices,
  descriptors: Descriptors,
  name: string,
  operation: FileFunction,
): FileFunction {
  const resultNames = RESULT_NAMES[name];
  function runOperation(...given: unknown[]): void {
    const callback = takeCallback(name, given);
    const parameters = name === "read" ? insertReadBuffer(given) : given;
    const queueCallback = (error: unknown, ...results: unknown[]): void =>
      realm.completionDelays.delayTask("node:fs", () => callback?.(error, ...results));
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
        else
          resolve(adoptClone(realm.global, { [resultNames[0]]: count, [resultNames[1]]: buffer }));
      });
    });
  return Object.assign(runOperation, { [promisify.custom]: runWithPromise });
}

guardNodeExport(nodeFs.ReadStream, "fs.ReadStream");
guardNodeExport(nodeFs.WriteStream, "fs.WriteStream");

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
    const method = Reflect.get(operations, name) as FileFunction;
    const operation: FileFunction = (...parameters) =>
      adoptClone(realm.global, method.apply(operations, parameters));
    fs[`${name}Sync`] = operation;
    fs[name] = createCallbackFunction(realm, descriptors, name, operation);
  }
  const readFileSync = fs.readFileSync as FileFunction;
  // Only the synchronous form uses the pool.
  fs.readFileSync = (...parameters) => {
    const content = readFileSync(...parameters);
    return Buffer.isBuffer(content) ? moveToPool(content) : content;
  };
  fs.readFile = createReader(fs.readFile as FileFunction);
  fs.writeFile = createWriter(fs, "writeFile", "w");
  fs.appendFile = createWriter(fs, "appendFile", "a");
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
    realm.completionDelays.delayTask("node:fs", () => callback(isPresent));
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
  return { ...fs, promises: createPromiseFunctions(fs, realm) };
}
