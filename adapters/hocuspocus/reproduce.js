/** Reproduces a defect of README.md without syncsim, on a loopback socket: `node reproduce.js NAME`. */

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

const sleep = (/** @type {number} */ millis) =>
  new Promise((resolve) => setTimeout(resolve, millis));

/** `link` selects the directions in which the client's network loses all data. */
async function connectClient(link = { losesSentData: false, losesReceivedData: false }) {
  class LossyWebSocket extends WebSocket {
    send(/** @type {Uint8Array} */ data) {
      if (!link.losesSentData) super.send(data);
    }
    emit(/** @type {string} */ type, /** @type {unknown[]} */ ...values) {
      return type === "message" && link.losesReceivedData ? false : super.emit(type, ...values);
    }
  }
  const url = `ws://127.0.0.1:${server.address.port}`;
  const socket = new HocuspocusProviderWebsocket({ url, WebSocketPolyfill: LossyWebSocket });
  const provider = new HocuspocusProvider({ websocketProvider: socket, name: "notebook" });
  provider.attach();
  await new Promise((resolve) => provider.on("synced", resolve));
  return { socket, provider, row: provider.document.getMap("row") };
}

async function reproduceEarlyAcknowledgement() {
  const { provider, row } = await connectClient();
  row.set("name", "edit");
  await new Promise((resolve) => {
    provider.on("unsyncedChanges", () => provider.hasUnsyncedChanges || resolve(undefined));
  });
  console.log(
    `The provider has no unsynced change, and the server has stored ${storeCount} times.`,
  );
}

async function reproduceErasedValue() {
  const link = { losesSentData: false, losesReceivedData: false };
  const [reader, writer] = [await connectClient(), await connectClient(link)];
  reader.row.set("name", "old");
  while (!writer.row.has("name")) await sleep(10);

  link.losesSentData = true;
  writer.row.set("status", "lost with its connection");
  await sleep(100);
  const { webSocket } = writer.socket;
  if (webSocket instanceof WebSocket) webSocket.terminate();
  Object.assign(link, { losesSentData: false, losesReceivedData: true });
  await new Promise((resolve) => writer.socket.on("open", resolve));
  await sleep(100);
  writer.row.set("name", "new");
  while (reader.row.get("name") === "old") await sleep(10);
  await sleep(1000);
  console.log("The other client has neither name:", reader.row.toJSON());
}

/** @type {Record<string, () => Promise<void>>} */
const REPRODUCTIONS = {
  early_acknowledgement: reproduceEarlyAcknowledgement,
  erased_value: reproduceErasedValue,
};
await REPRODUCTIONS[process.argv.at(2) ?? "early_acknowledgement"]();
process.exit(0);
