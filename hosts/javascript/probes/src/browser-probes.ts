/** The probes whose reference is Chromium. */

import { EVENT_SOURCE_PROBES } from "./event-source.js";
import { FETCH_PROBES } from "./fetch.js";
import { INDEXED_DB_PROBES } from "./indexed-db.js";
import { WEBSOCKET_FAILURE_PROBES, WEBSOCKET_PROBES } from "./websocket.js";
import { XML_HTTP_REQUEST_PROBES } from "./xml-http-request.js";

export const BROWSER_PROBES = {
  ...FETCH_PROBES,
  ...WEBSOCKET_PROBES,
  ...WEBSOCKET_FAILURE_PROBES,
  ...EVENT_SOURCE_PROBES,
  ...XML_HTTP_REQUEST_PROBES,
  ...INDEXED_DB_PROBES,
};
