/** The globals that a browser has and Node lacks. A module for each API adds its own. */

import type { RealmServices } from "../active-realm.js";
import { loadEventSource, loadIndexedDb, loadXmlHttpRequest } from "../lazy-modules.js";
import { ProgressEvent } from "../network/events.js";
import { defineLazily } from "../web/shared.js";
import { createLocalStorage } from "./local-storage.js";

const INDEXED_DB_GLOBALS = [
  ...["indexedDB", "IDBCursor", "IDBCursorWithValue", "IDBDatabase", "IDBFactory", "IDBIndex"],
  ...["IDBKeyRange", "IDBObjectStore", "IDBOpenDBRequest", "IDBRecord", "IDBRequest"],
  ...["IDBTransaction", "IDBVersionChangeEvent"],
];

/** Each value is created when the engine first reads it, so that a node's start does not pay for it. */
const LAZY_GLOBALS: Record<string, (realm: RealmServices) => unknown> = {
  EventSource: (realm) => loadEventSource().createEventSourceClass(realm),
  XMLHttpRequest: (realm) => loadXmlHttpRequest().createXmlHttpRequestClass(realm),
  localStorage: createLocalStorage,
};

function createNavigator({ runtime }: RealmServices): object {
  return {
    userAgent: "syncsim",
    language: "en-US",
    hardwareConcurrency: 1,
    get onLine(): boolean {
      return runtime.isOnline;
    },
  };
}

export function installBrowserGlobals(realm: RealmServices): void {
  const { global } = realm;
  const events = realm.runtime.globalEvents;
  Object.assign(global, {
    self: global,
    window: global,
    navigator: createNavigator(realm),
    ProgressEvent,
    addEventListener: events.addEventListener.bind(events),
    removeEventListener: events.removeEventListener.bind(events),
    dispatchEvent: events.dispatchEvent.bind(events),
  });
  for (const [name, createValue] of Object.entries(LAZY_GLOBALS)) {
    defineLazily(global, name, () => createValue(realm));
  }
  for (const name of INDEXED_DB_GLOBALS) {
    defineLazily(global, name, () => loadIndexedDb().getIndexedDbGlobals(realm)[name]);
  }
}
