/** Tests of the simulated timers, clocks, randomness, cryptography and storage. */

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import timers from "node:timers";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { type ClientNode, resolveParent } from "syncsim";

import { copyAsJson } from "../../src/host/json-copy.js";

export type Test = (node: ClientNode) => void | Promise<void>;

const encodeText = (text: string) => new TextEncoder().encode(text);
const encodeHex = (bytes: ArrayBuffer) => Buffer.from(bytes).toString("hex");

/** Puts `values` into the trace hash, so that two executions must agree on them. */
export function hashValues(node: ClientNode, ...values: unknown[]): void {
  node.storage.put("hashed", JSON.stringify(values));
}

export const PLATFORM_TESTS: Record<string, Test> = {
  async "callbacks run in the order of the event loop"() {
    const order: string[] = [];
    setTimeout(() => order.push("20 ms"), 20);
    setTimeout((label: string) => order.push(label), 0, "0 ms");
    clearTimeout(Number(setTimeout(() => order.push("canceled"), 5)));
    setImmediate(() => order.push("immediate"));
    queueMicrotask(() => order.push("microtask"));
    const interval = timers.setInterval(() => order.push("interval"), 8).unref();
    await sleep(22);
    clearInterval(interval);
    await sleep(100);
    assert.deepEqual(order, ["microtask", "immediate", "0 ms", "interval", "interval", "20 ms"]);
  },

  async "a setImmediate loop lets time advance"() {
    const end = Date.now() + 3;
    while (Date.now() < end) await new Promise((resolve) => setImmediate(resolve));
    assert.equal(Date.now(), end);
  },

  async "every clock is virtual"(node) {
    const readClocks = () => [
      Date.now(),
      new Date().getTime(),
      performance.now(),
      Number(process.hrtime.bigint()) / 1e6,
    ];
    const before = readClocks();
    await sleep(3_600_000);
    assert.deepEqual(
      readClocks().map((time, index) => Math.round(time - before[index])),
      Array(4).fill(3_600_000),
    );
    assert.equal(new Date(86_400_000).toISOString(), "1970-01-02T00:00:00.000Z");
    assert.ok(new Date() instanceof Date && new Date().constructor === Date);
    const format = new Intl.DateTimeFormat("en", { timeStyle: "full", dateStyle: "full" });
    assert.equal(format.format(), format.format(Date.now()));
    const event = new Event("x");
    assert.equal(Number(/timeStamp: ([\d.]+)/.exec(inspect(event))?.[1]), event.timeStamp);
    hashValues(
      node,
      Date(),
      performance.timeOrigin,
      new Event("x").timeStamp,
      new File([], "f").lastModified,
    );
  },

  "randomness is seeded and uniform"(node) {
    const samples = Array.from({ length: 4000 }, () => Math.random());
    assert.equal(new Set(samples).size, samples.length);
    assert.ok(
      Math.abs(samples.reduce((sum, sample) => sum + sample) / samples.length - 0.5) < 0.03,
    );
    assert.match(
      crypto.randomUUID(),
      /^[\da-f]{8}-[\da-f]{4}-4[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/,
    );
    hashValues(
      node,
      samples[0],
      crypto.getRandomValues(new Uint32Array(2)),
      randomBytes(8),
      Buffer.allocUnsafe(64),
    );
  },

  async "crypto.subtle completes in call order without time passing"() {
    const [start, order] = [performance.now(), [] as number[]];
    const digestBytes = async (size: number) => {
      await crypto.subtle.digest("SHA-256", new Uint8Array(size));
      order.push(size);
    };
    await Promise.all([4_000_000, 1].map(digestBytes));
    assert.deepEqual([order, performance.now()], [[4_000_000, 1], start]);
    const digest = await crypto.subtle.digest("SHA-256", encodeText("abc"));
    assert.equal(encodeHex(digest), createHash("sha256").update("abc").digest("hex"));
    await assert.rejects(crypto.subtle.digest("MD0", digest), { name: "NotSupportedError" });
  },

  async "generated keys are seeded and work"(node) {
    const { subtle } = crypto;
    const data = encodeText("data");
    const secret = await subtle.generateKey({ name: "AES-GCM", length: 256 }, true, [
      "encrypt",
      "decrypt",
    ]);
    const cipher = { name: "AES-GCM", iv: new Uint8Array(12) };
    const encrypted = await subtle.encrypt(cipher, secret, data);
    assert.deepEqual(new Uint8Array(await subtle.decrypt(cipher, secret, encrypted)), data);
    const pair = await subtle.generateKey("Ed25519", false, ["sign", "verify"]);
    const signature = await subtle.sign("Ed25519", pair.privateKey, data);
    assert.ok(await subtle.verify("Ed25519", pair.publicKey, signature, data));
    const exchange = await subtle.generateKey({ name: "ECDH", namedCurve: "P-256" }, false, [
      "deriveBits",
    ]);
    const shared = await subtle.deriveBits(
      { name: "ECDH", public: exchange.publicKey },
      exchange.privateKey,
      256,
    );
    const macKey = await subtle.generateKey({ name: "HMAC", hash: "SHA-256" }, true, ["sign"]);
    hashValues(
      node,
      [encrypted, signature, shared, await subtle.sign("HMAC", macKey, data)].map(encodeHex),
    );
  },

  "values from the host belong to the node's realm"() {
    const clone = structuredClone({ list: [new Map([[1, { date: new Date(5) }]])] });
    assert.deepEqual(clone, { list: [new Map([[1, { date: new Date(5) }]])] });
    assert.equal(encodeText("a").constructor, Uint8Array);
    assert.ok(
      new DOMException("x") instanceof Error && !(new DOMException("x") instanceof TypeError),
    );
    assert.ok(!(new Error("x") instanceof class extends Error {}));
  },

  async "WebAssembly instantiates without time passing"() {
    const start = performance.now();
    const { instance } = await WebAssembly.instantiate(
      new Uint8Array([0, 97, 115, 109, 1, 0, 0, 0]),
    );
    assert.deepEqual([instance instanceof WebAssembly.Instance, performance.now()], [true, start]);
  },

  async "the key-value store copies values and syncs in virtual time"({ storage }) {
    const value = new Uint8Array([1]);
    storage.writeBatch([
      ["k/b", value],
      ["k/a", "ä"],
      ["k/c", "x"],
      ["k/c", null],
    ]);
    value[0] = 2;
    storage.get("k/b")?.fill(3);
    assert.deepEqual(
      [...storage.scanPrefix("k/")].map(([key, bytes]) => [key, ...bytes]),
      [
        ["k/a", 0xc3, 0xa4],
        ["k/b", 1],
      ],
    );
    assert.throws(() => storage.put("k/d", undefined as never), TypeError);
    const start = performance.now();
    await storage.sync();
    assert.ok(performance.now() > start);
  },

  "stored text and bytes are copies with the same encoding"({ storage, files }) {
    const bytes = Uint8Array.of(255, 10);
    for (const value of [
      "",
      "\ufeffé\ud83d",
      "€".repeat(1 << 20),
      bytes,
      new DataView(bytes.buffer, 1),
    ]) {
      const expected = Buffer.from(value instanceof DataView ? [10] : (value as string));
      storage.put("copied", value as Uint8Array);
      files.write("copied", 0, value as Uint8Array);
      bytes.reverse();
      assert.ok(expected.equals(storage.get("copied") as Uint8Array));
      assert.ok(expected.equals(files.read("copied") as Uint8Array));
      assert.equal(storage.getText("copied"), expected.toString());
      bytes.reverse();
      storage.delete("copied");
      files.delete("copied");
    }
    assert.throws(() => storage.put("\ud83d", ""), /lone surrogate/);
  },

  "scanPrefix is complete after any number of writes"({ storage }) {
    const expected = new Set<string>();
    for (const writeCount of [3, 50, 12_000, 3]) {
      const batch = Array.from({ length: writeCount }, (): [string, string | null] => [
        `many/${Math.floor(Math.random() * Math.min(writeCount, 2000))}`,
        Math.random() < 0.5 ? null : "",
      ]);
      storage.writeBatch(batch);
      for (const [key, value] of batch) expected[value === null ? "delete" : "add"](key);
      const keys = Array.from(storage.scanPrefix("many/"), ([key]) => key);
      assert.deepEqual(keys, [...expected].sort());
    }
  },

  "the copy of a read has the JSON text of the original"() {
    const leaves = [
      null,
      undefined,
      -0,
      1.5,
      true,
      "ä",
      new Date(0),
      new Uint8Array(2),
      { toJSON: () => 7 },
    ];
    const keys = ["b", "a", "2", "1", "__proto__"];
    const drawIndex = (count: number) => Math.floor(Math.random() * count);
    function generateValue(depth: number): unknown {
      if (depth === 0) return leaves[drawIndex(leaves.length)];
      const children = Array.from({ length: drawIndex(4) }, () => generateValue(drawIndex(depth)));
      if (drawIndex(2) === 0) return children;
      return Object.fromEntries(children.map((child) => [keys[drawIndex(keys.length)], child]));
    }
    for (let step = 0; step < 300; step++) {
      const value = [generateValue(4)];
      const expected = JSON.stringify(value);
      const copy = copyAsJson("the value", value);
      value.push(step);
      assert.equal(JSON.stringify(copy), expected);
    }
    const cycle: unknown[] = [];
    cycle.push(cycle);
    for (const value of [cycle, { a: [NaN] }, [() => 1], { a: { b: new Set() } }, [1n]]) {
      assert.throws(() => copyAsJson("the value", value), TypeError);
    }
  },

  "scanPrefix agrees with a sorted map under random writes"({ storage }) {
    const expected = new Map<string, string>();
    const generateKey = () => `random/${Math.floor(Math.random() * 100).toString(4)}`;
    for (let step = 0; step < 300; step++) {
      const [key, prefix] = [generateKey(), generateKey().slice(0, -1)];
      const value = Math.random() < 0.4 ? null : String(step);
      storage.writeBatch([[key, value]]);
      if (value === null) expected.delete(key);
      else expected.set(key, value);
      const keys = [...expected.keys()].filter((key) => key.startsWith(prefix)).sort();
      const scanned = Array.from(storage.scanPrefix(prefix), ([key, bytes]) => [key, bytes]);
      assert.deepEqual(
        scanned,
        keys.map((key) => [key, encodeText(expected.get(key) ?? "")]),
      );
    }
  },

  "files are written at offsets"({ files }) {
    files.append("draft", "abc");
    files.write("draft", 5, "f");
    files.rename("draft", "final");
    assert.deepEqual([[...files.list()], files.read("final")], [["final"], encodeText("abc\0\0f")]);
    files.setLength("final", 2);
    files.setLength("final", 4);
    assert.deepEqual(files.read("final"), encodeText("ab\0\0"));
    files.delete("final");
    assert.equal(files.read("final"), undefined);
  },

  "localStorage has methods and properties"() {
    localStorage.setItem("first", "1");
    localStorage.second = 2;
    assert.deepEqual(Object.entries(localStorage), [
      ["first", "1"],
      ["second", "2"],
    ]);
    localStorage.removeItem("first");
    assert.deepEqual([localStorage.length, localStorage.getItem("first")], [1, null]);
  },

  async "a listener can accept an unhandled rejection"() {
    const reason = new Promise((resolve) => {
      const acceptRejection = (event: PromiseRejectionEvent): void => {
        event.preventDefault();
        resolve(event.reason);
      };
      addEventListener("unhandledrejection", acceptRejection, { once: true });
    });
    void Promise.reject(new Error("ignored"));
    assert.match(String(await reason), /ignored/);
  },

  async "a stack trace has no path of the host and no frame of Node"(node) {
    const engineError = await new Promise<Error>((resolve) => {
      setTimeout(() => resolve(new Error("created by the engine")));
    });
    const hostError = await Promise.resolve("invalid")
      .then((text) => new URL(text))
      .catch((error: unknown) => error);
    for (const stack of [engineError.stack, (hostError as Error).stack]) {
      assert.match(String(stack), /^\w*Error.*\n {4}at /);
      assert.doesNotMatch(String(stack), /\/|node:/);
      hashValues(node, stack);
    }
    console.error("logged", engineError);
  },

  "resolveParent breaks a cycle at its lowest note"() {
    const parents = [1, 2, 3, 1];
    assert.deepEqual(
      [0, 1, 2, 3].map((note) => resolveParent(note, (id) => parents[id])),
      [1, null, 3, 1],
    );
  },
};
