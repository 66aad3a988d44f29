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
import { WEBSOCKET_FAILURE_PROBES, WEBSOCKET_PROBES } from "./websocket.js";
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
