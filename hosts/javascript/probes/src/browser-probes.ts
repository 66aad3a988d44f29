/** The probes whose reference is Chromium. */

import { EVENT_SOURCE_PROBES } from "./event-source.js";
import { FETCH_PROBES } from "./fetch.js";
import { FETCH_CLASS_PROBES } from "./fetch-classes.js";
import { GLOBAL_PROBES } from "./globals.js";
import { INDEXED_DB_PROBES } from "./indexed-db.js";
import { LISTENER_PROBES } from "./listeners.js";
import { LOCK_PROBES } from "./locks.js";
import { MESSAGING_PROBES } from "./messaging.js";
import { OPFS_PROBES } from "./opfs.js";
import { PAGE_PROBES } from "./page-state.js";
import { RECENT_BUILTIN_PROBES } from "./recent-builtins.js";
import { listScopeMembers } from "./scope-members.js";
import { WEBSOCKET_FAILURE_PROBES, WEBSOCKET_PROBES } from "./websocket.js";
import { callWorker, connectSharedWorker, startWorker } from "./worker-client.js";
import { XML_HTTP_REQUEST_PROBES } from "./xml-http-request.js";

export const BROWSER_PROBES = {
  ...FETCH_PROBES,
  ...FETCH_CLASS_PROBES,
  ...WEBSOCKET_PROBES,
  ...WEBSOCKET_FAILURE_PROBES,
  ...EVENT_SOURCE_PROBES,
  ...XML_HTTP_REQUEST_PROBES,
  ...INDEXED_DB_PROBES,
  ...LISTENER_PROBES,
  ...LOCK_PROBES,
  ...MESSAGING_PROBES,
  ...OPFS_PROBES,
  ...PAGE_PROBES,
  ...GLOBAL_PROBES,
  ...RECENT_BUILTIN_PROBES,
};

/** Returns one line for each member of each kind of global scope. */
export async function listMemberLines(): Promise<string[]> {
  const membersByScope = {
    page: listScopeMembers(),
    dedicated: await callWorker(startWorker(), "listScopeMembers"),
    shared: await callWorker(connectSharedWorker("members").port, "listScopeMembers"),
  };
  return Object.entries(membersByScope).flatMap(([scope, names]) =>
    (names as string[]).map((name) => `member ${scope} ${name}`),
  );
}
