/**
 * The classes of `node:async_hooks`. Node's own would put each store, and the IDs of one counter, on
 * resources that all processes share.
 */

import { AsyncResource as NodeAsyncResource } from "node:async_hooks";

import { enterAsyncStore, findAsyncStore } from "../async-context.js";
import { getActiveRuntime } from "../runtime.js";

type Callback = (...parameters: unknown[]) => unknown;

function checkFunction(callback: unknown): void {
  if (typeof callback === "function") return;
  const error = new TypeError(`callback must be a function, but it is a ${typeof callback}`);
  throw Object.assign(error, { code: "ERR_INVALID_ARG_TYPE" });
}

export class AsyncResource {
  readonly #resource: NodeAsyncResource;
  readonly #id = ++getActiveRuntime().lastAsyncId;
  readonly #triggerId: number;

  constructor(type: string, options?: number | { triggerAsyncId?: number }) {
    this.#resource = new NodeAsyncResource(type);
    this.#triggerId = (typeof options === "number" ? options : options?.triggerAsyncId) ?? 0;
  }

  static bind(callback: Callback, type?: string, receiver?: unknown): Callback {
    return new AsyncResource(type ?? "bound").bind(callback, receiver);
  }

  bind(callback: Callback, receiver?: unknown): Callback {
    checkFunction(callback);
    const runInScope = this.runInAsyncScope.bind(this, callback);
    function bound(this: unknown, ...parameters: unknown[]): unknown {
      return runInScope(receiver === undefined ? this : receiver, ...parameters);
    }
    return Object.defineProperty(bound, "length", { value: callback.length });
  }

  runInAsyncScope(callback: Callback, receiver?: unknown, ...parameters: unknown[]): unknown {
    return this.#resource.runInAsyncScope(callback, receiver, ...parameters);
  }

  /** No hook can observe it, because `createHook` is `unsupported`. */
  emitDestroy(): this {
    return this;
  }

  asyncId(): number {
    return this.#id;
  }

  triggerAsyncId(): number {
    return this.#triggerId;
  }
}

export class AsyncLocalStorage {
  #key = {};

  static bind(callback: Callback): Callback {
    return AsyncResource.bind(callback);
  }

  static snapshot(): Callback {
    return AsyncResource.bind((callback, ...parameters) => (callback as Callback)(...parameters));
  }

  /** No existing context has a store for the new key. */
  disable(): void {
    this.#key = {};
  }

  getStore(): unknown {
    return findAsyncStore(this.#key);
  }

  enterWith(store: unknown): void {
    enterAsyncStore(this.#key, store);
  }

  run(store: unknown, callback: Callback, ...parameters: unknown[]): unknown {
    const key = this.#key;
    const previousStore = findAsyncStore(key);
    if (Object.is(store, previousStore)) return callback(...parameters);
    enterAsyncStore(key, store);
    try {
      return callback(...parameters);
    } finally {
      enterAsyncStore(key, previousStore);
    }
  }

  exit(callback: Callback, ...parameters: unknown[]): unknown {
    return this.run(undefined, callback, ...parameters);
  }
}
