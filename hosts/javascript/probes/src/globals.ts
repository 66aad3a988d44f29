/** Probes of the global functions and classes that differ between a browser and Node. */

import { waitForRequest } from "./indexed-db.js";
import { captureOutcome, type Probes, waitForEvent } from "./probe.js";

export async function openStore(): Promise<() => IDBObjectStore> {
  const request = indexedDB.open("globals");
  request.onupgradeneeded = () => request.result.createObjectStore("store");
  const database = await waitForRequest(request);
  return () => database.transaction("store", "readwrite").objectStore("store");
}

async function putAfter(wait: () => Promise<unknown>): Promise<unknown> {
  const store = (await openStore())();
  await waitForRequest(store.get(1));
  await wait();
  return (await captureOutcome(() => waitForRequest(store.put(1, 1)))) === 1;
}

const postKeepalive = (length: number) =>
  captureOutcome(async () => {
    const response = await fetch("/echo", {
      method: "POST",
      keepalive: true,
      body: "x".repeat(length),
    });
    return (await response.text()).length;
  });

export const GLOBAL_PROBES: Probes = {
  relative_urls: () =>
    [new Request("/pull").url, Response.redirect("/login").headers.get("location")].map((url) =>
      url?.replace(location.origin, "origin"),
    ),
  timer_ids() {
    const ids = [setTimeout(() => undefined), setInterval(() => undefined)];
    for (const id of ids) clearInterval(id);
    return ids.map((id) => typeof id);
  },
  calls_on_another_receiver: () =>
    Promise.all([
      captureOutcome(() => ({ fetch }).fetch("/empty")),
      captureOutcome(() => ({ setTimeout }).setTimeout(() => undefined)),
      captureOutcome(() => ({ clearTimeout }).clearTimeout(0)),
      captureOutcome(async () => (await window.fetch("/empty")).status),
    ]),
  keepalive_quota: async () => [
    await postKeepalive(100_000),
    await Promise.all([postKeepalive(40_000), postKeepalive(40_000)]),
  ],
  beacons: () => [10, 100_000].map((length) => navigator.sendBeacon("/echo", "x".repeat(length))),
  async transaction_after_web_crypto() {
    const { subtle } = crypto;
    const key = await subtle.generateKey({ name: "AES-GCM", length: 128 }, false, ["encrypt"]);
    const bytes = new Uint8Array(12);
    const password = await subtle.importKey("raw", bytes, "PBKDF2", false, ["deriveBits"]);
    const derivation = { name: "PBKDF2", hash: "SHA-256", salt: bytes, iterations: 1 };
    return [
      await putAfter(() => subtle.encrypt({ name: "AES-GCM", iv: bytes }, key, bytes)),
      await putAfter(() => subtle.digest("SHA-256", bytes)),
      await putAfter(() => subtle.deriveBits(derivation, password, 128)),
      await putAfter(() => new Blob(["x"]).text()),
    ];
  },
  async stored_file() {
    const getStore = await openStore();
    await waitForRequest(getStore().put(new File(["x"], "a.txt", { lastModified: 7 }), 2));
    const file = (await waitForRequest(getStore().get(2))) as File;
    return [file instanceof File, file.name, file.lastModified, await file.text()];
  },
  async stored_cause_and_named_property() {
    const getStore = await openStore();
    const value = [new Error("a", { cause: 7 }), Object.assign([1], { name: "b" })];
    await waitForRequest(getStore().put(value, 3));
    const [error, array] = (await waitForRequest(getStore().get(3))) as [Error, object];
    return [error.cause, Array.isArray(array), Object.entries(array)];
  },
  async reads_keep_their_order(host) {
    const { db: database } = (await openStore())().transaction;
    await fetch(`http://${host}/empty`);
    const order: number[] = [];
    async function readRecord(_: unknown, index: number): Promise<void> {
      await waitForRequest(database.transaction("store").objectStore("store").get(1));
      order.push(index);
    }
    await Promise.all(Array.from({ length: 12 }, readRecord));
    return order;
  },
  async database_event_and_cursor() {
    const request = (await openStore())().openCursor();
    const event = await waitForEvent(request, "success");
    return [event instanceof Event, Reflect.set(request.result as object, "key", 0)];
  },
  error_handler: () =>
    new Promise((resolve) => {
      window.onerror = (message, _source, _line, _column, error) => {
        window.onerror = null;
        resolve([typeof message, error?.message]);
        return true;
      };
      setTimeout(() => {
        throw new Error("accepted");
      });
    }),
  async exception_of_a_nested_listener() {
    const messages: string[] = [];
    window.onerror = (_message, _source, _line, _column, error) => messages.push(String(error)) > 0;
    const target = new EventTarget();
    target.addEventListener("change", () => {
      throw new Error("nested");
    });
    const store = (await openStore())();
    store.put(1, 5).onsuccess = () => target.dispatchEvent(new Event("change"));
    const endings = ["complete", "abort"].map((type) => waitForEvent(store.transaction, type));
    const { type } = await Promise.race(endings);
    window.onerror = null;
    return [type, messages, await new Blob(["text"]).text()];
  },
  async cloned_response_has_its_own_chunks() {
    const response = new Response(new Blob(["text"]).stream());
    const clone = response.clone();
    ((await response.body?.getReader().read())?.value as Uint8Array).fill(0);
    return clone.text();
  },
  async cloned_body_stays_a_byte_stream() {
    const response = new Response("text");
    const hasBody = response.body !== null;
    const reader = response.clone().body?.getReader({ mode: "byob" });
    return [hasBody, (await reader?.read(new Uint8Array(9)))?.value?.length, await response.text()];
  },
  invalid_calls: () =>
    Promise.all(
      [BroadcastChannel, MessagePort, StorageEvent].map((Class) =>
        captureOutcome(() => Reflect.construct(Class, []) as unknown),
      ),
    ),
  cloned_classes: () =>
    Promise.all(
      [
        Object(7) as object,
        new RangeError("a"),
        new DOMException("a", "AbortError"),
        new Blob(),
        /a/g,
      ]
        .concat([
          new URL("https://a.test"),
          new Headers(),
          new Event("a"),
          Promise.resolve(),
          new WeakMap(),
        ])
        .map((value) =>
          captureOutcome(() => structuredClone(value).constructor === value.constructor),
        ),
    ),
};
