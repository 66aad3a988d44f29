/** Reproduces the defect of README.md without syncsim, on a loopback socket: `node reproduce.js`. */

import { Database } from "@hocuspocus/extension-database";
import { HocuspocusProvider, HocuspocusProviderWebsocket } from "@hocuspocus/provider";
import { Server } from "@hocuspocus/server";
import { WebSocket } from "ws";

let storeCount = 0;
const database = new Database({
  store: () =>
    Promise.resolve().then(() => {
      storeCount++;
    }),
});
const server = new Server({ address: "127.0.0.1", port: 0, quiet: true, extensions: [database] });
await server.listen();

const url = `ws://127.0.0.1:${server.address.port}`;
const websocketProvider = new HocuspocusProviderWebsocket({ url, WebSocketPolyfill: WebSocket });
const provider = new HocuspocusProvider({ websocketProvider, name: "notebook" });
provider.attach();
await new Promise((resolve) => provider.on("synced", resolve));

provider.document.getMap("rows").set("1", "edit");
await new Promise((resolve) => {
  provider.on("unsyncedChanges", () => provider.hasUnsyncedChanges || resolve(undefined));
});
console.log(`The provider has no unsynced change, and the server has stored ${storeCount} times.`);
process.exit(0);
