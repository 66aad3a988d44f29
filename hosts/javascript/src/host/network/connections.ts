/** The simulator's message connections, for `node.connect`. */

import type { Bytes, CloseReason, Connection, NodeId } from "../../node.js";
import { captureAsyncContext } from "../async-context.js";
import { toPayload } from "../bytes.js";
import type { ConnectionEvent } from "../protocol.js";
import type { Runtime } from "../runtime.js";

class SimulatedConnection implements Connection {
  onOpen?: () => void;
  onMessage?: (payload: Uint8Array) => void;
  onClose?: (reason: CloseReason) => void;
  onErrorResponse?: (status: number) => void;
  isConnecting = true;
  readonly runInContext = captureAsyncContext();
  readonly #id: number;
  readonly #runtime: Runtime;
  readonly #table: Map<number, SimulatedConnection>;

  constructor(
    runtime: Runtime,
    table: Map<number, SimulatedConnection>,
    id: number,
    readonly peer: NodeId,
  ) {
    this.#runtime = runtime;
    this.#table = table.set(id, this);
    this.#id = id;
  }

  send(payload: Bytes): void {
    if (!this.#table.has(this.#id)) return;
    if (this.isConnecting) throw new Error("`send` was called before the connection opened");
    this.#runtime.emitEffect({
      type: "send",
      connection: this.#id,
      payload: toPayload(payload),
    });
  }

  close(): void {
    if (!this.#table.delete(this.#id)) return;
    this.#runtime.emitEffect({ type: "close", connection: this.#id });
  }
}

export class Connections {
  readonly #runtime: Runtime;
  readonly #table = new Map<number, SimulatedConnection>();
  /** The protocol gives the child the odd IDs. */
  #nextId = 1;

  /** It is called for each incoming connection, which is open. */
  acceptConnection = (connection: Connection): void => connection.close();

  constructor(runtime: Runtime) {
    this.#runtime = runtime;
  }

  connect(peer: NodeId, service?: string): Connection {
    const id = this.#nextId;
    this.#nextId += 2;
    this.#runtime.emitEffect({ type: "connect", connection: id, peer, service });
    return new SimulatedConnection(this.#runtime, this.#table, id, peer);
  }

  handleEvent(event: ConnectionEvent): void {
    const known = this.#table.get(event.connection);
    if (known) known.runInContext(() => this.#dispatchEvent(event, known));
    else this.#dispatchEvent(event, undefined);
  }

  #dispatchEvent(event: ConnectionEvent, known: SimulatedConnection | undefined): void {
    const id = event.connection;
    switch (event.type) {
      case "connection_opened": {
        const opened = known ?? new SimulatedConnection(this.#runtime, this.#table, id, event.peer);
        opened.isConnecting = false;
        if (!known) this.acceptConnection(opened);
        opened.onOpen?.();
        break;
      }
      case "message":
        known?.onMessage?.(new Uint8Array(event.payload.buffer));
        break;
      case "error_response":
        known?.onErrorResponse?.(event.status);
        break;
      case "connection_closed":
        this.#table.delete(id);
        known?.onClose?.(event.reason);
        break;
    }
  }
}
