/**
 * The modules that load large parts of Node. The bundler evaluates a required module on its first
 * use, so an execution pays only for those that its engine needs.
 */

/* eslint-disable @typescript-eslint/no-require-imports */

import { changeHostObjects } from "./isolation/host-objects.js";

/** Each `require` in the bundle copies all exports of its module. */
function memoize<Module>(loadModule: () => Module): () => Module {
  let module: Module | undefined;
  return () => (module ??= changeHostObjects(loadModule));
}

export const loadFileSystem = memoize(
  () => require("./node/fs/module.js") as typeof import("./node/fs/module.js"),
);
export const loadHttp = memoize(() => require("./node/http.js") as typeof import("./node/http.js"));
export const loadNet = memoize(() => require("./node/net.js") as typeof import("./node/net.js"));
export const loadWebSocket = memoize(
  () => require("./network/websocket.js") as typeof import("./network/websocket.js"),
);
export const loadFetch = memoize(
  () => require("./network/fetch.js") as typeof import("./network/fetch.js"),
);
export const loadHeaders = memoize(
  () => require("./web/fetch/headers.js") as typeof import("./web/fetch/headers.js"),
);
export const loadRequest = memoize(
  () => require("./web/fetch/request.js") as typeof import("./web/fetch/request.js"),
);
export const loadResponse = memoize(
  () => require("./web/fetch/response.js") as typeof import("./web/fetch/response.js"),
);
export const loadServeHttp = memoize(
  () => require("./network/serve-http.js") as typeof import("./network/serve-http.js"),
);
export const loadEventSource = memoize(
  () => require("./network/event-source.js") as typeof import("./network/event-source.js"),
);
export const loadXmlHttpRequest = memoize(
  () => require("./network/xml-http-request.js") as typeof import("./network/xml-http-request.js"),
);
export const loadCompressionStreams = memoize(
  () => require("./web/compression-streams.js") as typeof import("./web/compression-streams.js"),
);
export const loadIndexedDb = memoize(
  () => require("./browser/indexed-db/host.js") as typeof import("./browser/indexed-db/host.js"),
);
export const loadBroadcastChannel = memoize(
  () =>
    require("./browser/broadcast-channel.js") as typeof import("./browser/broadcast-channel.js"),
);
export const loadCookieJar = memoize(
  () => require("./browser/cookie-jar.js") as typeof import("./browser/cookie-jar.js"),
);
export const loadMessagePort = memoize(
  () => require("./browser/message-port.js") as typeof import("./browser/message-port.js"),
);
export const loadOpfs = memoize(
  () => require("./browser/opfs/handles.js") as typeof import("./browser/opfs/handles.js"),
);
export const loadPage = memoize(
  () => require("./browser/page.js") as typeof import("./browser/page.js"),
);
export const loadProfile = memoize(
  () => require("./browser/profile.js") as typeof import("./browser/profile.js"),
);
export const loadWebLocks = memoize(
  () => require("./browser/web-locks.js") as typeof import("./browser/web-locks.js"),
);
export const loadWebStorage = memoize(
  () => require("./browser/web-storage.js") as typeof import("./browser/web-storage.js"),
);
export const loadWorkers = memoize(
  () => require("./browser/workers.js") as typeof import("./browser/workers.js"),
);
