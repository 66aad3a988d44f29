/** One process's TCP: its addresses, name resolution, streams and listeners. */

import { constants } from "node:os";

import type { NodeId } from "../../node.js";
import type { StreamEvent } from "../protocol.js";
import type { Runtime } from "../runtime.js";
import type { ByteStream, Endpoint } from "./byte-stream.js";
import { ANY_PORT, Listeners } from "./listeners.js";
import { LoopbackStream } from "./loopback-stream.js";
import { RemoteStream } from "./remote-stream.js";

/** The origin that relative URLs are resolved against. */
export const BACKEND_ORIGIN = "https://backend";
const LOOPBACK_ADDRESS = "127.0.0.1";
const LOOPBACK_PATTERN = /^(localhost|127(\.\d+){3}|0\.0\.0\.0|\[?::1?\]?)$/;
const FIRST_EPHEMERAL_PORT = 32_768;
const EPHEMERAL_PORT_COUNT = 28_000;

/** Which process of the execution this is. */
export interface ProcessIdentity {
  node: NodeId;
  /** The name of the service or of the client's process. */
  name: string;
  /** The names of the backend's services, that of its main process first. */
  services: string[];
}

function formatAddress(node: NodeId, serviceIndex: number): string {
  return node === "backend" ? `10.0.${serviceIndex}.1` : `10.1.${node >> 8}.${node & 0xff}`;
}

export function getPort(url: URL): number {
  return Number(url.port) || (/^(https|wss):/.test(url.protocol) ? 443 : 80);
}

export class Network {
  readonly listeners: Listeners;
  readonly #runtime: Runtime;
  readonly #identity: ProcessIdentity;
  readonly #address: string;
  readonly #streams = new Map<number, RemoteStream>();
  /** The protocol gives the child the odd IDs. */
  #nextStreamId = 1;
  #ephemeralPortCount = 0;

  constructor(runtime: Runtime, identity: ProcessIdentity) {
    this.listeners = new Listeners(runtime);
    this.#runtime = runtime;
    this.#identity = identity;
    this.#address = formatAddress(identity.node, identity.services.indexOf(identity.name));
  }

  /** Returns a port on which this process does not listen. */
  allocatePort(): number {
    const port = FIRST_EPHEMERAL_PORT + (this.#ephemeralPortCount++ % EPHEMERAL_PORT_COUNT);
    return this.listeners.hasPort(port) ? this.allocatePort() : port;
  }

  resolveHost(host: string): string {
    if (LOOPBACK_PATTERN.test(host)) return LOOPBACK_ADDRESS;
    return formatAddress("backend", this.#findServiceIndex(host));
  }

  /** A client's `localhost` is the backend, as in development, unless it listens on `port` itself. */
  connect(host: string, port: number): ByteStream {
    const { node, name, services } = this.#identity;
    const serviceIndex = this.#findServiceIndex(host);
    const service = serviceIndex > 0 ? services[serviceIndex] : undefined;
    const remote = { address: this.resolveHost(host), port };
    const local = { address: this.#address, port: this.allocatePort() };
    const hasPort = this.listeners.hasPort(port);
    if (remote.address === LOOPBACK_ADDRESS && (node === "backend" || hasPort)) {
      const isAccepted = hasPort || this.listeners.hasPort(ANY_PORT);
      return this.#connectLoopback({ ...local, address: LOOPBACK_ADDRESS }, remote, isAccepted);
    }
    if (node === "backend" && services[serviceIndex] === name) {
      return this.#connectLoopback(local, remote, !this.listeners.isEmpty);
    }
    const stream = this.#nextStreamId;
    this.#nextStreamId += 2;
    this.#runtime.emitEffect({ type: "connect_stream", stream, peer: "backend", service, port });
    return new RemoteStream(this.#runtime, this.#streams, stream, local, remote);
  }

  handleEvent(event: StreamEvent): void {
    if (event.type !== "stream_accepted") {
      return this.#streams.get(event.stream)?.handleEvent(event);
    }
    const local = { address: this.#address, port: event.port };
    const remote = { address: formatAddress(event.peer, 0), port: this.allocatePort() };
    const stream = new RemoteStream(this.#runtime, this.#streams, event.stream, local, remote);
    this.listeners.routeStream(stream);
  }

  /** `host` selects a service by its name, first label or address. Any other is the main process. */
  #findServiceIndex(host: string): number {
    const { services } = this.#identity;
    if (services.length <= 1) return 0;
    const name = host.toLowerCase();
    const indexes = [
      services.indexOf(name),
      services.indexOf(name.split(".")[0] ?? ""),
      services.findIndex((_, index) => formatAddress("backend", index) === name),
    ];
    return indexes.find((index) => index >= 0) ?? 0;
  }

  #connectLoopback(local: Endpoint, remote: Endpoint, isAccepted: boolean): ByteStream {
    const { tasks } = this.#runtime;
    const stream = new LoopbackStream(tasks, local, remote);
    if (isAccepted) {
      tasks.queueTask(() => this.listeners.routeStream(stream.peer));
      tasks.queueTask(() => stream.listener?.onConnect());
    } else {
      tasks.queueTask(() => stream.listener?.onError(constants.errno.ECONNREFUSED));
    }
    return stream;
  }
}
