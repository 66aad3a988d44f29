/** `node:fs/promises`, on the callback functions of `node:fs`. */

import { EventEmitter } from "node:events";
import { constants } from "node:fs";
import { promisify } from "node:util";

export type FileFunctions = Record<string, (...parameters: unknown[]) => unknown>;

const PATH_FUNCTIONS = [
  ...["access", "chmod", "chown", "copyFile", "lstat", "mkdir", "mkdtemp", "readdir", "readlink"],
  ...["realpath", "rename", "rm", "rmdir", "stat", "truncate", "unlink", "utimes", "lutimes"],
];
/** Each method of a `FileHandle`, and the function that it passes its descriptor to. */
const HANDLE_METHODS = {
  appendFile: "appendFile",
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
  writeFile: "writeFile",
  writev: "writev",
};

/** Joins the chunks of an iterable, which only the functions with promises accept. */
async function collectData(data: unknown): Promise<unknown> {
  if (typeof data !== "object" || ArrayBuffer.isView(data)) return data;
  const chunks: Buffer[] = [];
  for await (const chunk of data as AsyncIterable<string>) chunks.push(Buffer.from(chunk));
  return Buffer.concat(chunks);
}

export function createPromiseFunctions(fs: FileFunctions): object {
  const callFunction = (name: string, ...parameters: unknown[]): Promise<unknown> =>
    (promisify(fs[name] as () => void) as (...rest: unknown[]) => Promise<unknown>)(...parameters);

  class FileHandle extends EventEmitter {
    constructor(public fd: number) {
      super();
    }

    async close(): Promise<void> {
      const { fd } = this;
      if (fd < 0) return;
      this.fd = -1;
      await callFunction("close", fd);
      this.emit("close");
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
      return callFunction(name, this.fd, ...rest);
    });
  }

  const convertFile = (file: unknown) => (file instanceof FileHandle ? file.fd : file);
  const createWriter = (name: string) => async (file: unknown, data: unknown, options?: unknown) =>
    callFunction(name, convertFile(file), await collectData(data), options);
  const pathFunctions = PATH_FUNCTIONS.map((name) => [name, callFunction.bind(undefined, name)]);
  return {
    ...(Object.fromEntries(pathFunctions) as object),
    constants,
    open: async (path: unknown, flags?: unknown) =>
      new FileHandle((await callFunction("open", path, flags)) as number),
    readFile: (file: unknown, options?: unknown) =>
      callFunction("readFile", convertFile(file), options),
    writeFile: createWriter("writeFile"),
    appendFile: createWriter("appendFile"),
  };
}
