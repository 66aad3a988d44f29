/** The events of the network APIs. Node's own classes would load its whole HTTP client. */

export class MessageEvent extends Event {
  readonly data: unknown;
  readonly origin: string;
  readonly lastEventId: string;
  readonly ports: readonly object[];
  readonly source: object | null;

  constructor(type: string, init: Partial<Omit<MessageEvent, keyof Event>> = {}) {
    super(type);
    this.data = "data" in init ? init.data : null;
    this.ports = init.ports ?? [];
    this.source = init.source ?? null;
    this.origin = init.origin ?? "";
    this.lastEventId = init.lastEventId ?? "";
  }
}

export class ProgressEvent extends Event {
  readonly lengthComputable: boolean;
  readonly loaded: number;
  readonly total: number;

  constructor(type: string, { lengthComputable = false, loaded = 0, total = 0 } = {}) {
    super(type);
    this.lengthComputable = lengthComputable;
    this.loaded = loaded;
    this.total = total;
  }
}

export class CloseEvent extends Event {
  readonly code: number;
  readonly reason: string;
  readonly wasClean: boolean;

  constructor(type: string, { code = 0, reason = "", wasClean = false } = {}) {
    super(type);
    this.code = code;
    this.reason = reason;
    this.wasClean = wasClean;
  }
}

export type EventHandler = (event: object) => void;

interface ListenerTarget {
  addEventListener(type: string, listener: EventHandler): void;
  removeEventListener(type: string, listener: EventHandler): void;
}

/** Defines `onopen` and the like. A handler runs in the order in which it was first set. */
export function defineEventHandlers(
  prototype: ListenerTarget,
  types: string[],
  invokeHandler = (handler: EventHandler, event: object, target: object) =>
    handler.call(target, event),
): void {
  for (const type of types) {
    const handlers = new WeakMap<object, EventHandler>();
    function callHandler(this: object, event: object): void {
      const handler = handlers.get(this);
      if (handler) invokeHandler(handler, event, this);
    }
    Object.defineProperty(prototype, `on${type}`, {
      configurable: true,
      enumerable: true,
      get(this: object): EventHandler | null {
        return handlers.get(this) ?? null;
      },
      set(this: ListenerTarget, handler: unknown) {
        if (typeof handler === "function") {
          handlers.set(this, handler as EventHandler);
          this.addEventListener(type, callHandler);
        } else if (handlers.delete(this)) {
          this.removeEventListener(type, callHandler);
        }
      },
    });
  }
}
