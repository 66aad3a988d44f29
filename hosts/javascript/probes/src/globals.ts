/** Probes of the global functions and classes that differ between a browser and Node. */

import { waitForRequest } from "./indexed-db.js";
import { captureOutcome, type Probes } from "./probe.js";

async function openStore(): Promise<() => IDBObjectStore> {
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
