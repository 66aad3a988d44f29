/**
 * The modules that load large parts of Node. The bundler evaluates a required module on its first
 * use, so an execution pays only for those that its engine needs.
 */

/* eslint-disable @typescript-eslint/no-require-imports */

export const loadFileSystem = () =>
  require("./node/fs/module.js") as typeof import("./node/fs/module.js");
export const loadHttp = () => require("./node/http.js") as typeof import("./node/http.js");
export const loadNet = () => require("./node/net.js") as typeof import("./node/net.js");
export const loadWebSocket = () =>
  require("./network/websocket.js") as typeof import("./network/websocket.js");
export const loadFetch = () => require("./network/fetch.js") as typeof import("./network/fetch.js");
export const loadHeaders = () =>
  require("./web/fetch/headers.js") as typeof import("./web/fetch/headers.js");
export const loadRequest = () =>
  require("./web/fetch/request.js") as typeof import("./web/fetch/request.js");
export const loadResponse = () =>
  require("./web/fetch/response.js") as typeof import("./web/fetch/response.js");
export const loadServeHttp = () =>
  require("./network/serve-http.js") as typeof import("./network/serve-http.js");
export const loadEventSource = () =>
  require("./network/event-source.js") as typeof import("./network/event-source.js");
export const loadXmlHttpRequest = () =>
  require("./network/xml-http-request.js") as typeof import("./network/xml-http-request.js");
export const loadCompressionStreams = () =>
  require("./web/compression-streams.js") as typeof import("./web/compression-streams.js");
export const loadIndexedDb = () =>
  require("./browser/indexed-db/host.js") as typeof import("./browser/indexed-db/host.js");
export const loadBroadcastChannel = () =>
  require("./browser/broadcast-channel.js") as typeof import("./browser/broadcast-channel.js");
export const loadCookieJar = () =>
  require("./browser/cookie-jar.js") as typeof import("./browser/cookie-jar.js");
export const loadMessagePort = () =>
  require("./browser/message-port.js") as typeof import("./browser/message-port.js");
export const loadOpfs = () =>
  require("./browser/opfs/handles.js") as typeof import("./browser/opfs/handles.js");
export const loadPage = () => require("./browser/page.js") as typeof import("./browser/page.js");
export const loadProfile = () =>
  require("./browser/profile.js") as typeof import("./browser/profile.js");
export const loadWebLocks = () =>
  require("./browser/web-locks.js") as typeof import("./browser/web-locks.js");
export const loadWebStorage = () =>
  require("./browser/web-storage.js") as typeof import("./browser/web-storage.js");
export const loadWorkers = () =>
  require("./browser/workers.js") as typeof import("./browser/workers.js");
