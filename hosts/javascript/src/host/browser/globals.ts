/** The globals that a browser has and Node lacks. */

import type { RealmServices } from "../active-realm.js";
import * as modules from "../lazy-modules.js";
import { ProgressEvent } from "../network/events.js";
import { getQuotaErrorClass } from "../web/dom-exception.js";
import { defineLazily } from "../web/shared.js";
import { installEventTarget } from "./global-events.js";
import { installBrowserTimers } from "./global-functions.js";

/** Each value is created when the engine first reads it, so that a node's start does not pay for it. */
type LazyMembers = Record<string, (realm: RealmServices) => unknown>;

function listMembers(names: string[], getValues: (realm: RealmServices) => object): LazyMembers {
  return Object.fromEntries(
    names.map((name) => [name, (realm) => Reflect.get(getValues(realm), name) as unknown]),
  );
}

const INDEXED_DB_NAMES = [
  ...["indexedDB", "IDBCursor", "IDBCursorWithValue", "IDBDatabase", "IDBFactory", "IDBIndex"],
  ...["IDBKeyRange", "IDBObjectStore", "IDBOpenDBRequest", "IDBRecord", "IDBRequest"],
  ...["IDBTransaction", "IDBVersionChangeEvent"],
];
const FILE_SYSTEM_NAMES = ["FileSystemHandle", "FileSystemDirectoryHandle", "FileSystemFileHandle"];
const PAGE_EVENT_TYPES = [
  "online",
  "offline",
  "message",
  "messageerror",
  "storage",
  "focus",
  "blur",
];

const PAGE_AND_WORKER_GLOBALS: LazyMembers = {
  BroadcastChannel: (realm) => modules.loadBroadcastChannel().createBroadcastChannelClass(realm),
  EventSource: (realm) => modules.loadEventSource().createEventSourceClass(realm),
  Worker: (realm) => modules.loadWorkers().createWorkerClass(realm),
  XMLHttpRequest: (realm) => modules.loadXmlHttpRequest().createXmlHttpRequestClass(realm),
  QuotaExceededError: getQuotaErrorClass,
  ...listMembers(["Lock", "LockManager"], () => modules.loadWebLocks().LOCK_CLASSES),
  ...listMembers(INDEXED_DB_NAMES, (realm) => modules.loadIndexedDb().getIndexedDbGlobals(realm)),
  ...listMembers(FILE_SYSTEM_NAMES, (realm) => modules.loadOpfs().getHandleClasses(realm)),
};
const PAGE_GLOBALS: LazyMembers = {
  SharedWorker: (realm) => modules.loadWorkers().createSharedWorkerClass(realm),
  Storage: (realm) => modules.loadWebStorage().getStorageClass(realm),
  StorageEvent: () => modules.loadWebStorage().StorageEvent,
  localStorage: (realm) => modules.loadWebStorage().createLocalStorage(realm),
  sessionStorage: (realm) => modules.loadWebStorage().createSessionStorage(realm),
};
/** Libraries detect a browser by these, so an engine for Node does not get them. */
const DOCUMENT_GLOBALS: LazyMembers = {
  document: (realm) => modules.loadPage().createDocument(realm),
  location: (realm) => modules.loadPage().createLocation(realm),
};
const NAVIGATOR_MEMBERS: LazyMembers = {
  locks: (realm) => modules.loadWebLocks().createLockManager(realm),
  storage: (realm) => modules.loadOpfs().createStorageManager(realm),
};
const PAGE_NAVIGATOR_MEMBERS: LazyMembers = {
  sendBeacon: (realm) => modules.loadFetch().createSendBeacon(realm),
};

function defineMembers(realm: RealmServices, target: object, members: LazyMembers): void {
  for (const [name, createValue] of Object.entries(members)) {
    defineLazily(target, name, () => createValue(realm));
  }
}

function createNavigator(realm: RealmServices): object {
  const prototype = {
    userAgent: "syncsim",
    platform: "Linux x86_64",
    language: "en-US",
    languages: Object.freeze(realm.global.Array.of("en-US")),
    hardwareConcurrency: 1,
    get onLine(): boolean {
      return realm.runtime.isOnline;
    },
  };
  defineMembers(realm, prototype, NAVIGATOR_MEMBERS);
  if (realm.page === realm) defineMembers(realm, prototype, PAGE_NAVIGATOR_MEMBERS);
  return Object.create(prototype) as object;
}

/** A worker adds its event target itself. */
export function installBrowserGlobals(realm: RealmServices, isBrowserBundle: boolean): void {
  const { global } = realm;
  Object.assign(global, {
    self: global,
    navigator: createNavigator(realm),
    ProgressEvent,
    crossOriginIsolated: false,
    isSecureContext: true,
  });
  defineMembers(realm, global, PAGE_AND_WORKER_GLOBALS);
  if (realm.runtime.platform !== "node") installBrowserTimers(realm);
  if (realm.page !== realm) return;
  Reflect.set(global, "window", global);
  installEventTarget(global, realm.runtime.globalEvents, PAGE_EVENT_TYPES);
  defineMembers(realm, global, PAGE_GLOBALS);
  if (isBrowserBundle) defineMembers(realm, global, DOCUMENT_GLOBALS);
}
