/** Probes of buffers, pure functions and the limits of arguments. */

import assert from "node:assert";
import { Buffer as ImportedBuffer } from "node:buffer";
import { randomFillSync, randomInt } from "node:crypto";
import { promises, readdirSync, readFile, readFileSync, writeFileSync } from "node:fs";
import { isIP, isIPv6 } from "node:net";
import { loadavg, networkInterfaces } from "node:os";
import { parse as parsePath } from "node:path";
import { parse } from "node:querystring";
import { Readable } from "node:stream";
import { json, text } from "node:stream/consumers";
import { isDeepStrictEqual, parseArgs, promisify } from "node:util";
import { deflateRawSync, gunzip, gzip, inflateRawSync } from "node:zlib";

import { captureOutcome, describeClass, describeReturnedClasses, type Probes } from "./probe.js";

const isPooled = (buffer: Buffer): boolean => buffer.buffer.byteLength > buffer.length;

export const VALUE_PROBES: Probes = {
  pooled_buffers: () =>
    [
      Buffer.from("text"),
      Buffer.from([1, 2]),
      ImportedBuffer.allocUnsafe(4),
      Buffer.concat([Buffer.alloc(4)]),
      Buffer.alloc(4),
      Buffer.from(new ArrayBuffer(4)),
      Buffer.allocUnsafe(Buffer.poolSize / 2),
    ].map(isPooled),
  buffer_class: () => [
    Buffer.from("a").constructor === Buffer,
    ImportedBuffer === Buffer,
    Buffer.from("abc").subarray(1) instanceof Buffer,
    Buffer.from("abc")
      .map((byte) => byte + 1)
      .toString(),
    Buffer.name,
  ],
  transferred_buffer() {
    const original = new ArrayBuffer(4);
    return [structuredClone(original, { transfer: [original] }).byteLength, original.byteLength];
  },
  returned_arrays: () => [
    isDeepStrictEqual(new URLSearchParams("a=1&a=2").getAll("a"), ["1", "2"]),
    isDeepStrictEqual(parse("a=1&a=2").a, ["1", "2"]),
    isDeepStrictEqual(Buffer.from([7]).toJSON(), { type: "Buffer", data: [7] }),
  ],
  async returned_objects() {
    const values = [
      parsePath("/a"),
      await json(Readable.from(['{"a":[]}'])),
      loadavg(),
      networkInterfaces(),
      readdirSync("."),
      parseArgs({ args: [] }).positionals,
      process.argv,
      process.versions,
    ];
    const prototypes: unknown[] = [Object.prototype, Array.prototype];
    const errorClasses = [() => new URL("invalid"), () => readdirSync("absent")].map(
      (operation) => {
        try {
          return operation();
        } catch (error) {
          return [Error, TypeError].indexOf((error as Error).constructor as ErrorConstructor);
        }
      },
    );
    return [
      values.map((value) => prototypes.indexOf(Object.getPrototypeOf(value))),
      process.memoryUsage().constructor === Object,
      errorClasses,
    ];
  },
  returned_classes: describeReturnedClasses,
  returned_objects_equal_literals() {
    const [entry = []] = new URLSearchParams("a=1");
    const counts = new TextEncoder().encodeInto("a", new Uint8Array(1));
    const value = new Map([["key", { entries: new Set([entry]), counts }]]);
    const createLiteral = (other: unknown) =>
      new Map([["key", { entries: new Set([other]), counts: { read: 1, written: 1 } }]]);
    class Entry extends Array {}
    const comparisons = [
      isDeepStrictEqual,
      ...[assert.deepStrictEqual, assert.notDeepStrictEqual, assert.strict.deepEqual],
    ] as ((left: unknown, right: unknown) => unknown)[];
    const outcomes = [["a", "1"], ["a", "2"], Entry.of("a", "1")].flatMap((other) =>
      comparisons.map((compare) => captureOutcome(() => compare(value, createLiteral(other)))),
    );
    return Promise.all(outcomes);
  },
  prototype_functions() {
    const [entry = []] = new URLSearchParams("a=1");
    const isPrototypeOf = Reflect.get(Object.prototype, "isPrototypeOf");
    const prototypes = [Array.prototype, Object.prototype, Error.prototype, URL.prototype];
    return [
      prototypes.map((prototype) => isPrototypeOf.call(prototype, entry)),
      [Object.getPrototypeOf, Reflect.getPrototypeOf, isPrototypeOf].map((builtin) => [
        builtin.name,
        builtin.length,
        "prototype" in builtin,
        String(builtin).includes("[native code]"),
      ]),
    ];
  },
  async returned_promise_is_awaited_in_one_microtask() {
    const promise = promisify(queueMicrotask)();
    await promise;
    const order: string[] = [];
    const waiting = (async () => order.push(String(await promise)))();
    queueMicrotask(() => order.push("microtask"));
    await waiting;
    return [order, describeClass(promise), Promise.resolve(promise) === promise];
  },
  async results_that_are_slices() {
    writeFileSync("small", "content");
    const contents = [
      readFileSync("small"),
      await promises.readFile("small"),
      await promisify(readFile)("small"),
    ];
    return [...contents, deflateRawSync("content")].map(({ buffer }) => buffer.byteLength);
  },
  environment_has_strings() {
    Object.assign(process.env, { PROBE_PORT: 80 });
    return [process.env.PROBE_PORT, structuredClone(process.env).PROBE_PORT];
  },
  ip_addresses: () => [isIP("192.0.2.1"), isIP("name"), isIPv6("2001:db8::1")],
  stream_consumer: () => text(Readable.from(["a", "b"])),
  async compression() {
    const restored = await promisify(gunzip)(await promisify(gzip)("first", { level: 1 }));
    const invalid = await captureOutcome(() => promisify(gunzip)("not gzip"));
    return [String(restored), String(inflateRawSync(deflateRawSync("second"))), invalid];
  },
  random_limits: () =>
    Promise.all([
      captureOutcome(() => crypto.getRandomValues(new Uint8Array(2 ** 16)).length),
      captureOutcome(() => crypto.getRandomValues(new Uint16Array(2 ** 15 + 1)).length),
      captureOutcome(() => crypto.getRandomValues(new Float32Array(1) as never)),
      captureOutcome(() => randomInt(5, 5)),
      ...[2 ** 48 - 1, 2 ** 48, 1.5].map((max) => captureOutcome(() => randomInt(max) >= 0)),
      new Promise((resolve) => randomInt(4, 5, (_, value) => resolve(value))),
      captureOutcome(() => randomFillSync(new Uint32Array(3), 2).subarray(0, 2).join()),
    ]),
  async performance_entries() {
    const { entryType } = performance.mark("first", { startTime: 2 });
    performance.mark("second", { startTime: 7 });
    const { startTime, duration } = performance.measure("span", "first", "second");
    return [
      entryType,
      startTime,
      duration,
      await captureOutcome(() => performance.measure("span", "absent")),
    ];
  },
  async form_data() {
    const form = new FormData();
    form.append('na"me', "line\nbreak");
    form.append("blob", new Blob(["one"], { type: "text/plain" }));
    form.append("file", new File(["two"], "old"), "new");
    const entries = [...(await new Response(form).formData())].map(async ([name, value]) =>
      typeof value === "string" ? value : [name, value.name, value.type, await value.text()],
    );
    return Promise.all(entries);
  },
};
