/** Probes of `node:fs`, in the working directory. */

import * as fs from "node:fs";
import * as promises from "node:fs/promises";
import { createRequire } from "node:module";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { promisify } from "node:util";

import type { Probes } from "./probe.js";

function captureError(operation: () => unknown): unknown {
  try {
    return operation() ?? "no error";
  } catch (error) {
    const { code, syscall, message } = error as NodeJS.ErrnoException;
    return [code, syscall, message];
  }
}

export const FILE_PROBES: Probes = {
  directories() {
    fs.mkdirSync("tree/a/b", { recursive: true });
    fs.writeFileSync("tree/a/file", "text");
    fs.copyFileSync("tree/a/file", "tree/copy");
    const types = fs
      .readdirSync("tree", { withFileTypes: true })
      .map((entry) => [entry.name, entry.isFile()]);
    const names = fs.readdirSync("tree", { recursive: true }).sort();
    fs.rmSync("tree/a", { recursive: true });
    return [types.sort(), names, fs.existsSync("tree/a"), fs.statSync("tree/copy").size];
  },
  bigint_stats() {
    const stats = fs.statSync(".", { bigint: true });
    return [typeof stats.ino, stats.isDirectory(), stats.isFile()];
  },
  file_errors() {
    fs.mkdirSync("errors");
    fs.writeFileSync("errors/file", "");
    return [
      () => fs.readFileSync("errors/missing"),
      () => fs.openSync("errors/file", "wx"),
      () => fs.mkdirSync("errors"),
      () => fs.mkdirSync("errors/file/child"),
      () => fs.rmdirSync("errors"),
      () => fs.renameSync("errors/missing", "errors/other"),
      () => fs.readdirSync("errors/file"),
      () => fs.unlinkSync("errors/missing"),
      () => fs.statSync("errors/missing", { throwIfNoEntry: false }),
      () => fs.writeSync(fs.openSync("errors/file", "r"), "text"),
      () => fs.fsyncSync(1000),
    ].map(captureError);
  },
  positions() {
    const descriptor = fs.openSync("positions", "w+");
    fs.writeSync(descriptor, "abcdef");
    fs.writeSync(descriptor, Buffer.from("_XY_"), 1, 2, 1);
    fs.writevSync(descriptor, [Buffer.from("g"), Buffer.from("h")]);
    fs.appendFileSync("positions", "6966", "hex");
    fs.ftruncateSync(descriptor, 9);
    const buffer = Buffer.alloc(6, ".");
    const counts = [
      fs.readSync(descriptor, buffer, 0, 3, 0),
      fs.readSync(descriptor, buffer, { offset: 3 }),
    ];
    fs.unlinkSync("positions");
    return [counts, String(buffer), fs.fstatSync(descriptor).nlink];
  },
  async file_handles() {
    const handle = await promises.open("handle.new", "a+");
    const { bytesWritten } = await handle.write("first ");
    await handle.appendFile("second");
    await handle.sync();
    const { bytesRead, buffer } = await handle.read({ buffer: Buffer.alloc(5), position: 0 });
    await handle.close();
    await promises.rename("handle.new", "handle");
    const directory = await promises.open(".");
    await directory.sync();
    await directory.close();
    return [
      bytesWritten,
      bytesRead,
      String(buffer),
      handle.fd,
      await promises.readFile("handle", "utf8"),
    ];
  },
  async file_callbacks() {
    await promisify(fs.writeFile)("callback", "text", { flush: true });
    const order: unknown[] = [];
    await new Promise((resolve) => {
      fs.stat("missing", (error) => resolve(order.push(error?.code)));
      process.nextTick(() => order.push("tick"));
    });
    return [order, await promisify(fs.readFile)("callback", "hex")];
  },
  async file_handle_with_iterables() {
    const handle = await promises.open("lines", "w");
    await handle.writeFile(["a\n", "b\n"] as unknown as string);
    const sync = handle.sync().then(() => "synced");
    const first = await Promise.race([sync, handle.close()]);
    await promises.appendFile("lines", "c\n", { flag: undefined });
    fs.appendFileSync("lines", "d\n", { flag: undefined });
    const lines: string[] = [];
    for await (const line of (await promises.open("lines")).readLines()) lines.push(line);
    return [first, lines];
  },
  invalid_file_arguments() {
    const descriptor = fs.openSync("arguments", "w+");
    return [
      () => fs.writeFileSync("arguments", new ArrayBuffer(1) as unknown as string),
      () => fs.writeSync(descriptor, Buffer.alloc(2), 3),
      () => fs.writeSync(descriptor, Buffer.alloc(2), 1, 2),
      () => fs.readSync(descriptor, Buffer.alloc(2), 0, 3, 0),
      () => fs.fsync(descriptor, undefined as unknown as () => void),
      () => fs.writeFile("arguments", "", undefined as unknown as () => void),
    ].map((operation) => (captureError(operation) as string[])[0]);
  },
  callback_before_undefined: () =>
    new Promise((resolve) => {
      const callback = (error: unknown, stats: fs.Stats) => resolve([error, stats.isDirectory()]);
      Reflect.apply(fs.stat, fs, [".", callback, undefined]);
    }),
  async encoded_iterable() {
    await promises.writeFile("chunks", ["6162", new Uint16Array([0x6463])], "hex");
    return fs.readFileSync("chunks", "utf8");
  },
  async interrupted_iterable() {
    fs.writeFileSync("upload", "old");
    const contents: string[] = [];
    function* generateChunks(): Generator<string> {
      contents.push(fs.readFileSync("upload", "utf8"));
      yield "first";
      throw new Error("interrupted");
    }
    const error = await promises.writeFile("upload", generateChunks()).catch(String);
    return [contents, error, fs.readFileSync("upload", "utf8")];
  },
  async aborted_file_calls() {
    const controller = new AbortController();
    const { signal } = controller;
    await promises.writeFile("aborted", "old", { signal });
    const pendingRead = promises.readFile("aborted", { signal });
    controller.abort("reason");
    const handle = await Promise.allSettled([pendingRead]).then(() =>
      promises.open("aborted", "r+"),
    );
    const results = await Promise.allSettled([
      pendingRead,
      promises.writeFile("aborted", "new", { signal }),
      promises.appendFile("aborted", "new", { signal } as object),
      handle.writeFile("new", { signal }),
      promisify(fs.writeFile)("aborted", "new", { signal }),
      promisify(fs.readFile)("aborted", { signal } as object),
    ]);
    await handle.close();
    const errors = results.map((result) => {
      const { name, code, cause } = Object(Reflect.get(result, "reason")) as NodeJS.ErrnoException;
      return [name, code, cause];
    });
    return [errors, fs.readFileSync("aborted", "utf8")];
  },
  async file_modes() {
    const oldMask = process.umask(0o027);
    fs.mkdirSync("modes/a", { recursive: true, mode: 0o711 });
    fs.writeFileSync("modes/b", "", { mode: 0o600 });
    fs.writeFileSync("modes/b", "changed", { mode: 0o666 });
    await promises.appendFile("modes/c", "", { mode: "755" });
    await (await promises.open("modes/d", "w", 0o640)).close();
    fs.copyFileSync("modes/b", "modes/e");
    fs.writeFileSync("modes/f", "");
    fs.writeFileSync("modes/g", "");
    await promises.chmod("modes/g", 0o707);
    process.umask(oldMask);
    const readMode = (name: string) => fs.statSync(`modes/${name}`).mode.toString(8);
    return [
      [".", "a", "b", "c", "d", "e", "f", "g"].map(readMode),
      ["b", "c"].map((name) =>
        captureError(() => fs.accessSync(`modes/${name}`, fs.constants.X_OK)),
      ),
      (captureError(() => fs.chmodSync("modes/b", "rw")) as string[])[0],
    ];
  },
  stdout_calls_back: () => new Promise((resolve) => process.stdout.write("", () => resolve(true))),
  async file_times() {
    fs.mkdirSync("times");
    fs.writeFileSync("times/file", "a");
    const isRecent = (millis: number) => Math.abs(Date.now() - millis) < 3_600_000;
    const readTimes = (path: string) => {
      const { mtimeMs, ctimeMs, birthtimeMs } = fs.statSync(path);
      return [isRecent(mtimeMs) || mtimeMs, isRecent(ctimeMs), birthtimeMs <= ctimeMs];
    };
    const results: unknown[] = [readTimes("times"), readTimes("times/file")];
    for (const changeFiles of [
      () => fs.readFileSync("times/file"),
      () => fs.closeSync(fs.openSync("times/file", "a")),
      () => fs.appendFileSync("times/file", "b"),
      () => fs.truncateSync("times/file", 1),
      () => fs.closeSync(fs.openSync("times/file", "w")),
      () => fs.writeFileSync("times/other", ""),
      () => fs.renameSync("times/other", "times/renamed"),
      () => fs.unlinkSync("times/renamed"),
      () => fs.mkdirSync("times/directory"),
      () => fs.rmdirSync("times/directory"),
    ]) {
      await promises.utimes("times", 1, 2);
      fs.utimesSync("times/file", "3", new Date(4500));
      changeFiles();
      results.push([readTimes("times"), readTimes("times/file")]);
    }
    const { atime, mtimeMs, mtimeNs } = fs.statSync("times/file", { bigint: true });
    const missingError = captureError(() => fs.utimesSync("missing", 1, 1));
    return [results, atime instanceof Date, atime.getTime(), `${mtimeMs} ${mtimeNs}`, missingError];
  },
  async file_streams() {
    await pipeline(["first ", "x".repeat(200_000), " last"], fs.createWriteStream("stream"));
    const handle = await promises.open("stream");
    return [
      (await text(fs.createReadStream("stream"))).length,
      await text(handle.createReadStream({ start: 200_007 })),
      await text(fs.createReadStream("missing")).catch((error: unknown) => String(error)),
    ];
  },
  required_builtin() {
    const loadModule = createRequire("/index.js");
    return [
      typeof loadModule("node:fs"),
      (captureError(() => loadModule("absent")) as string[])[0],
    ];
  },
};
