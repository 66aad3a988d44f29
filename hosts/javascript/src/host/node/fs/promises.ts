/** `node:fs/promises`, on the callback functions of `node:fs`. */

import { EventEmitter } from "node:events";
import { constants } from "node:fs";
import type { Readable } from "node:stream";
import { promisify } from "node:util";

import type { RealmServices } from "../../active-realm.js";
import { findAbortError, parseOptions } from "./operations.js";

export type FileFunctions = Record<string, (...parameters: unknown[]) => unknown>;

const PATH_FUNCTIONS = [
  ...["access", "chmod", "chown", "copyFile", "lstat", "mkdir", "mkdtemp", "readdir", "readlink"],
  ...["realpath", "rename", "rm", "rmdir", "stat", "truncate", "unlink", "utimes", "lutimes"],
];
/** Each method of a `FileHandle`, and the function that it passes its descriptor to. */
const HANDLE_METHODS = {
  chmod: "fchmod",
  chown: "fchown",
  datasync: "fdatasync",
  read: "read",
  readFile: "readFile",
  readv: "readv",
  stat: "fstat",
  sync: "fsync",
  truncate: "ftruncate",
  utimes: "futimes",
  write: "write",
  writev: "writev",
};

/** Only the functions with promises accept an iterable of chunks. */
function isIterable(data: unknown): data is AsyncIterable<unknown> {
  const source = Object(data) as object;
  if (typeof data === "string" || ArrayBuffer.isView(data)) return false;
  return Symbol.iterator in source || Symbol.asyncIterator in source;
}

export function createPromiseFunctions(fs: FileFunctions, realm: RealmServices): object {
  /** Concurrent calls run on different threads, and may take effect in any order. */
  function callFunction(name: string, ...parameters: unknown[]): Promise<unknown> {
    const run = promisify(fs[name] as () => void) as (...rest: unknown[]) => Promise<unknown>;
    return new Promise((resolve) =>
      realm.completionDelays.delayCallback("node:fs", () => resolve(run(...parameters))),
    );
  }

  const pendingCalls = new WeakMap<FileHandle, Set<Promise<unknown>>>();
  /** Makes `handle.close` wait for `call`. */
  function trackCall(handle: FileHandle, call: Promise<unknown>): Promise<unknown> {
    const calls = pendingCalls.get(handle) ?? new Set();
    pendingCalls.set(handle, calls.add(call));
    return call.finally(() => calls.delete(call));
  }

  /** Opens `file` before the first chunk has arrived, and writes each chunk as it does. */
  async function writeChunks(
    file: unknown,
    chunks: AsyncIterable<unknown>,
    options: unknown,
    defaultFlag: string,
  ) {
    const { encoding, flag, flush, mode, signal } = parseOptions(options);
    const checkSignal = (): void => {
      const error = findAbortError(options);
      if (error) throw error;
    };
    checkSignal();
    const isPath = typeof file !== "number";
    const descriptor = isPath ? await callFunction("open", file, flag || defaultFlag, mode) : file;
    try {
      for await (const chunk of chunks)
        await callFunction("writeFile", descriptor, chunk, { encoding, signal });
      checkSignal();
      if (flush) await callFunction("fsync", descriptor);
    } finally {
      if (isPath) await callFunction("close", descriptor);
    }
  }

  function createWriter(name: string, defaultFlag: string) {
    const write = (file: unknown, data: unknown, options: unknown) =>
      isIterable(data)
        ? writeChunks(file, data, options, defaultFlag)
        : callFunction(name, file, data, options);
    return (file: unknown, data: unknown, options?: unknown) =>
      file instanceof FileHandle
        ? trackCall(file, write(file.fd, data, options))
        : write(file, data, options);
  }
  const writeFile = createWriter("writeFile", "w");
  const appendFile = createWriter("appendFile", "a");

  class FileHandle extends EventEmitter {
    #closing: Promise<void> | undefined;

    constructor(public fd: number) {
      super();
    }

    close(): Promise<void> {
      return (this.#closing ??= this.#closeDescriptor());
    }

    async #closeDescriptor(): Promise<void> {
      const { fd } = this;
      this.fd = -1;
      await Promise.allSettled([...(pendingCalls.get(this) ?? [])]);
      await callFunction("close", fd);
      this.emit("close");
    }

    writeFile(data: unknown, options?: unknown): Promise<unknown> {
      return writeFile(this, data, options);
    }

    appendFile(data: unknown, options?: unknown): Promise<unknown> {
      return appendFile(this, data, options);
    }

    readLines(options?: object): unknown {
      const input = this.createReadStream(options) as Readable;
      return process
        .getBuiltinModule("node:readline")
        .createInterface({ input, crlfDelay: Infinity });
    }

    readableWebStream(): never {
      return realm.runtime.rejectUnsupported(
        "`readableWebStream` of a file handle",
        "use `createReadStream`",
      );
    }

    createReadStream(options?: object): unknown {
      return fs.createReadStream?.(undefined, { ...options, fd: this });
    }

    createWriteStream(options?: object): unknown {
      return fs.createWriteStream?.(undefined, { ...options, fd: this });
    }

    [Symbol.asyncDispose](): Promise<void> {
      return this.close();
    }
  }
  for (const [method, name] of Object.entries(HANDLE_METHODS)) {
    Reflect.set(FileHandle.prototype, method, function (this: FileHandle, ...rest: unknown[]) {
      return trackCall(this, callFunction(name, this.fd, ...rest));
    });
  }

  const pathFunctions = PATH_FUNCTIONS.map((name) => [name, callFunction.bind(undefined, name)]);
  return {
    ...(Object.fromEntries(pathFunctions) as object),
    constants,
    open: async (path: unknown, flags?: unknown, mode?: unknown) =>
      new FileHandle((await callFunction("open", path, flags, mode)) as number),
    readFile: (file: unknown, options?: unknown) =>
      file instanceof FileHandle
        ? trackCall(file, callFunction("readFile", file.fd, options))
        : callFunction("readFile", file, options),
    writeFile,
    appendFile,
  };
}
