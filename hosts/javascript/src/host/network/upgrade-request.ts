/** The opening handshake of a `WebSocket`, on Node's own client, whose socket `ws` takes over. */

import { ClientRequest, type IncomingMessage } from "node:http";

import type { RealmServices } from "../active-realm.js";
import { Socket } from "../node/socket.js";
import { MAX_HEADER_BYTES } from "./http-connection.js";
import { getPort } from "./network.js";

/** Starts the request on a connection of its own. A browser sends and stores its cookies. */
export function startUpgradeRequest(
  realm: RealmServices,
  url: URL,
  headers: Record<string, string>,
): ClientRequest {
  const jar = realm.getCookieJar();
  const cookie = jar?.formatHeader(url);
  const request = new ClientRequest({
    path: url.pathname + url.search,
    headers: { host: url.host, ...(cookie && { cookie }), ...headers },
    setHost: false,
    maxHeaderSize: MAX_HEADER_BYTES,
    createConnection: () => new Socket().connect(getPort(url), url.hostname),
  });
  const storeCookies = (response: IncomingMessage): void =>
    jar?.storeCookies(realm, url, response.headers["set-cookie"] ?? []);
  return request.on("response", storeCookies).on("upgrade", storeCookies);
}
