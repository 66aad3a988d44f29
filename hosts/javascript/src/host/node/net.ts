/** The simulated exports of `node:net`, `node:tls` and `node:dns`. */

import { Server as NodeServer } from "node:net";

import type { RealmServices } from "../active-realm.js";
import { allowCallWithoutNew } from "./callable-class.js";
import { createServerClass } from "./server.js";
import { createConnectFunction, Socket, TLSSocket } from "./socket.js";

const Server = createServerClass(NodeServer, Socket);
const TLSServer = createServerClass(NodeServer, TLSSocket);
const connect = createConnectFunction(Socket);

// In Node, the servers of HTTP and TLS are subclasses of this one.
Object.defineProperty(Server, Symbol.hasInstance, {
  value(this: unknown, value: unknown): boolean {
    const Class = this === NET_EXPORTS.Server ? NodeServer : this;
    return Function.prototype[Symbol.hasInstance].call(Class, value);
  },
});

export const NET_EXPORTS = {
  Server: allowCallWithoutNew(Server),
  Socket: allowCallWithoutNew(Socket),
  Stream: Socket,
  connect,
  createConnection: connect,
  createServer: (...parameters: unknown[]) => new Server(...parameters),
};

export const TLS_EXPORTS = {
  Server: allowCallWithoutNew(TLSServer),
  TLSSocket,
  connect: createConnectFunction(TLSSocket),
  createSecureContext: () => ({ context: {} }),
  createServer: (...parameters: unknown[]) => new TLSServer(...parameters),
};

export function createDnsExports({ network, runtime }: RealmServices) {
  const lookUpHost = (host: string, options?: { all?: boolean }) => {
    const entry = { address: network.resolveHost(host), family: 4 };
    return options?.all ? [entry] : entry;
  };
  return {
    lookup(host: string, ...rest: unknown[]): void {
      const callback = rest.pop() as (error: null, ...results: unknown[]) => void;
      const result = lookUpHost(host, rest[0] as object);
      const results = Array.isArray(result) ? [result] : [result.address, result.family];
      runtime.tasks.queueTask(() => callback(null, ...results));
    },
    promises: {
      lookup: (host: string, options?: object) => Promise.resolve(lookUpHost(host, options)),
    },
  };
}
