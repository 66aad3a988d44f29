/** `MessageChannel`, whose ports can be transferred to the workers and tabs of one device. */

import { types } from "node:util";

import type { RealmServices } from "../active-realm.js";
import { defineEventHandlers, MessageEvent } from "../network/events.js";
import { fireEvent, PlatformEventTarget } from "../web/listeners.js";
import { cloneValue } from "../web/structured-clone.js";
import { getTab } from "./profile.js";

/** `structuredClone` copies this property of a port, which marks the port's position in a message. */
const PORT_INDEX = "syncsimPortIndex";

interface Message {
  data: unknown;
  ends: ChannelEnd[];
}

export type TransferOptions = Iterable<unknown> | { transfer?: Iterable<unknown> };

/** The state of a port, which outlasts its transfers. */
export class ChannelEnd {
  peer: ChannelEnd | undefined;
  readonly messages: Message[] = [];
  /** It is set while a started port owns this end. */
  receiver: { realm: RealmServices; target: EventTarget } | undefined;

  static createPair(): [ChannelEnd, ChannelEnd] {
    const first = new ChannelEnd();
    const second = new ChannelEnd();
    first.peer = second;
    second.peer = first;
    return [first, second];
  }

  /** Dispatches the queued messages, and all later ones, on `target`. */
  start(realm: RealmServices, target: EventTarget): void {
    if (this.receiver) return;
    this.receiver = { realm, target };
    this.messages.forEach(() => this.#scheduleDelivery(realm));
  }

  postMessage(sender: RealmServices, data: unknown, options: TransferOptions | undefined): void {
    const message = MessagePort.serializeMessage(data, options);
    if (!this.peer || sender.lifetime.hasEnded) return;
    this.peer.messages.push(message);
    this.peer.#scheduleDelivery(sender);
  }

  /** The peer still gets the messages that were posted before. */
  close(): void {
    if (this.peer) this.peer.peer = undefined;
    this.peer = this.receiver = undefined;
    this.messages.length = 0;
  }

  #scheduleDelivery(sender: RealmServices): void {
    const { receiver } = this;
    if (!receiver) return;
    const deliverMessage = receiver.realm.lifetime.guardCallback(() => {
      const message = this.receiver === receiver && this.messages.shift();
      if (message) fireEvent(receiver.target, createMessageEvent(receiver.realm, message));
    });
    getTab(sender).postTask(getTab(receiver.realm), "message of a port", deliverMessage);
  }
}

function restorePorts(value: unknown, ports: MessagePort[], visited: Set<unknown>): unknown {
  if (typeof value !== "object" || value === null || ArrayBuffer.isView(value)) return value;
  if (PORT_INDEX in value) return ports[value[PORT_INDEX] as number];
  if (visited.has(value)) return value;
  visited.add(value);
  const restore = (child: unknown) => restorePorts(child, ports, visited);
  if (types.isMap(value)) {
    const entries = [...value].map((entry) => entry.map(restore));
    value.clear();
    for (const [key, child] of entries) value.set(key, child);
  } else if (types.isSet(value)) {
    const members = [...value].map(restore);
    value.clear();
    for (const member of members) value.add(member);
  } else {
    for (const [key, child] of Object.entries(value)) Reflect.set(value, key, restore(child));
  }
  return value;
}

function createMessageEvent(realm: RealmServices, { data, ends }: Message): MessageEvent {
  const ports = ends.map((end) => new MessagePort(realm, end));
  const copy = cloneValue(realm.global, data);
  const restored = ports.length > 0 ? restorePorts(copy, ports, new Set()) : copy;
  return new MessageEvent("message", { data: restored, ports });
}

const createCloneError = (message: string) => new DOMException(message, "DataCloneError");

export class MessagePort extends PlatformEventTarget {
  /** The ports in the transfer list of the message that is being cloned. */
  static #transferredPorts: MessagePort[] = [];
  readonly #realm: RealmServices;
  /** It is absent after a transfer. */
  #end: ChannelEnd | undefined;

  constructor(realm: RealmServices, end: ChannelEnd) {
    super();
    if (!(end instanceof ChannelEnd)) throw new TypeError("Illegal constructor");
    this.#realm = realm;
    this.#end = end;
    Object.defineProperty(this, PORT_INDEX, { enumerable: true, get: () => this.#findIndex() });
  }

  static serializeMessage(data: unknown, options: TransferOptions | undefined): Message {
    const list = [...(options && Symbol.iterator in options ? options : (options?.transfer ?? []))];
    const ports = list.filter((entry) => entry instanceof MessagePort);
    const ends = ports.flatMap((port) => port.#end ?? []);
    if (new Set(ends).size < ports.length) throw createCloneError("a port is transferred twice");
    const transfer = list.filter((entry) => !(entry instanceof MessagePort));
    MessagePort.#transferredPorts = ports;
    try {
      const message = { data: cloneValue(globalThis, data, transfer), ends };
      for (const port of ports) port.#end = undefined;
      for (const end of ends) end.receiver = undefined;
      return message;
    } finally {
      MessagePort.#transferredPorts = [];
    }
  }

  postMessage(data: unknown, options?: TransferOptions): void {
    this.#end?.postMessage(this.#realm, data, options);
  }

  start(): void {
    this.#end?.start(this.#realm, this);
  }

  close(): void {
    this.#end?.close();
  }

  #findIndex(): number {
    const index = MessagePort.#transferredPorts.indexOf(this);
    if (index < 0) throw createCloneError("a port in a message must be in its transfer list");
    return index;
  }
}

defineEventHandlers(MessagePort.prototype, ["message", "messageerror"]);
const handlerProperty = Object.getOwnPropertyDescriptor(MessagePort.prototype, "onmessage");
Object.defineProperty(MessagePort.prototype, "onmessage", {
  set(this: MessagePort, handler: unknown) {
    handlerProperty?.set?.call(this, handler);
    this.start();
  },
});

export function createMessageChannelClass(realm: RealmServices): object {
  return class MessageChannel {
    readonly port1: MessagePort;
    readonly port2: MessagePort;

    constructor() {
      const [first, second] = ChannelEnd.createPair();
      this.port1 = new MessagePort(realm, first);
      this.port2 = new MessagePort(realm, second);
    }
  };
}
