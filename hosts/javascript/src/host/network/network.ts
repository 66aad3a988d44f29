/** One node's network. It routes each incoming connection by the type of its first frame. */

import type { Connection } from "../../node.js";
import type { Runtime } from "../runtime.js";
import type { Timers } from "../timers.js";
import { Connections } from "./connections.js";
import { decodeFrame, encodeFrame, type Frame, FrameType } from "./frame.js";

/** The origin that relative URLs are resolved against. */
export const BACKEND_ORIGIN = "https://backend";
/** The answer of `ws` to an upgrade for a path that it does not serve. */
const BAD_REQUEST_STATUS = "400";

/** Takes over `connection` and returns true, or returns false if it is for another listener. */
export type Listener = (connection: Connection, firstFrame: Frame) => boolean;

export class Network {
  readonly connections: Connections;
  readonly listeners = new Set<Listener>();

  constructor(
    readonly runtime: Runtime,
    readonly timers: Timers,
    private readonly isOrdered: boolean,
  ) {
    this.connections = new Connections(runtime, (connection) => {
      connection.onMessage = (payload) => {
        const frame = decodeFrame(payload);
        if ([...this.listeners].some((listen) => listen(connection, frame))) return;
        if (frame.type === FrameType.upgrade && this.listeners.size > 0) {
          connection.send(encodeFrame(FrameType.upgradeRefused, BAD_REQUEST_STATUS));
        }
        connection.close();
      };
    });
  }

  /** Every host name and port is the backend. `api` names the caller for the error message. */
  connectToBackend(api: string): Connection {
    if (!this.isOrdered) {
      this.runtime.rejectUnsupported(
        `\`${api}\` with the transport mode "unordered"`,
        'declare "ordered" in the contract, or use `node.connect`',
      );
    }
    return this.connections.connect("backend");
  }
}
