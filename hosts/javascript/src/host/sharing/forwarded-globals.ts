/**
 * The simulated globals of a context that several processes share. Each is an accessor that forwards to the
 * running process's own object, so a switch of the process changes nothing that V8's code depends on.
 */

import { isSameDescriptor, type Key } from "../isolation/object-state.js";

type Global = typeof globalThis;
type Method = (...parameters: unknown[]) => unknown;

/** What one process has in place of its own global object. */
export interface ProcessGlobals {
  readonly values: Record<Key, unknown>;
  /** Those of the proxy that the global object inherits from. */
  traps: ProxyHandler<object>;
}

const forwardedGlobals = new WeakMap<object, ForwardedGlobals>();

/** Returns the object on which the host must define the property `name` of `target`. */
export function getPropertyOwner(target: object, name: string): object {
  return forwardedGlobals.get(target)?.findOwner(name) ?? target;
}

/** Makes `target` inherit from a proxy with `traps`, for the running process. */
export function inheritFromProxy(target: object, traps: ProxyHandler<object>): void {
  const forwarded = forwardedGlobals.get(target);
  if (forwarded) forwarded.running.traps = traps;
  else Object.setPrototypeOf(target, new Proxy(Object.getPrototypeOf(target) as object, traps));
}

/** Replaces the built-in function `owner[name]` by the result of `intercept`. */
function interceptMethod(owner: object, name: string, intercept: (original: Method) => Method) {
  const original = Reflect.get(owner, name) as Method;
  // The text of a bound function has `[native code]`.
  const method = Object.defineProperties(intercept(original).bind(undefined), {
    name: { value: name },
    length: { value: original.length },
  });
  Reflect.set(owner, name, Object.setPrototypeOf(method, Reflect.getPrototypeOf(original)));
}

export class ForwardedGlobals {
  running: ProcessGlobals = { values: {}, traps: {} };

  readonly #global: Global;
  /** The properties of the new context. Each accessor among them creates its value on first use. */
  readonly #initialDescriptors: PropertyDescriptorMap;
  readonly #lazyDescriptors: PropertyDescriptorMap = {};
  readonly #forwarders = new Map<Key, PropertyDescriptor>();

  /** The first process installs its globals directly in `global`, and then calls `startForwarding`. */
  constructor(global: Global) {
    this.#global = global;
    this.#initialDescriptors = Object.getOwnPropertyDescriptors(global);
    forwardedGlobals.set(global, this);
  }

  createProcessGlobals(): ProcessGlobals {
    return {
      values: Object.create(null, this.#lazyDescriptors) as Record<Key, unknown>,
      traps: {},
    };
  }

  /** Returns the running process's object if the global `name` forwards to it. */
  findOwner(name: Key): object | undefined {
    const forwarder = this.#forwarders.get(name);
    const isIntact =
      forwarder &&
      isSameDescriptor(forwarder, Reflect.getOwnPropertyDescriptor(this.#global, name));
    return isIntact ? this.running.values : undefined;
  }

  /** Returns true if the running process has installed exactly the globals that the first one has. */
  hasAllGlobals(): boolean {
    return Reflect.ownKeys(this.running.values).length === this.#forwarders.size;
  }

  /**
   * Moves the globals that the first process has installed into its own object. Returns the descriptors that
   * all processes start with.
   */
  startForwarding(): PropertyDescriptorMap {
    const global = this.#global;
    const getValues = () => this.running.values;
    for (const [name, descriptor] of Object.entries(Object.getOwnPropertyDescriptors(global))) {
      const initial = this.#initialDescriptors[name];
      if (initial && "get" in initial) this.#lazyDescriptors[name] = initial;
      else if (isSameDescriptor(descriptor, initial)) continue;
      Object.defineProperty(this.running.values, name, descriptor);
      const forwarder = {
        get: () => this.running.values[name],
        set(this: unknown, value: unknown): void {
          // An object that inherits from the global object gets a property of its own.
          Reflect.set(getValues(), name, value, this === global ? getValues() : this);
        },
        enumerable: descriptor.enumerable,
        configurable: true,
      };
      this.#forwarders.set(name, forwarder);
      Object.defineProperty(global, name, forwarder);
    }
    // A getter adds no frame to the stack, from which the traps find their caller.
    const handler = {};
    for (const trap of ["has", "get", "set"] as const) {
      const getTrap = (): unknown => Reflect.get(this.running.traps, trap);
      Object.defineProperty(handler, trap, { get: getTrap });
    }
    Object.setPrototypeOf(global, new Proxy(Object.getPrototypeOf(global) as object, handler));
    this.#hideForwarders();
    return this.#lazyDescriptors;
  }

  /** Gives the global object the property that the accessor `name` stands for, as the running process's change. */
  #stopForwarding(name: Key): void {
    const owner = this.findOwner(name);
    const descriptor = owner && Reflect.getOwnPropertyDescriptor(owner, name);
    if (!descriptor) return;
    const { enumerable } = this.#forwarders.get(name) ?? {};
    Object.defineProperty(this.#global, name, { ...descriptor, enumerable });
  }

  /** Makes reflection on the global object see the properties of the running process. */
  #hideForwarders(): void {
    const global = this.#global;
    const describeGlobal = global.Object.getOwnPropertyDescriptor;
    const describeForwarded = (name: unknown): PropertyDescriptor | undefined => {
      const owner = this.findOwner(name as Key);
      const descriptor = owner && describeGlobal(owner, name as Key);
      if (descriptor) descriptor.enumerable = this.#forwarders.get(name as Key)?.enumerable;
      return descriptor;
    };
    for (const owner of [global.Object, global.Reflect]) {
      interceptMethod(owner, "getOwnPropertyDescriptor", (original) => (object, name) => {
        return (object === global && describeForwarded(name)) || original(object, name);
      });
      interceptMethod(owner, "defineProperty", (original) => (object, name, descriptor) => {
        if (object === global) this.#stopForwarding(name as Key);
        return original(object, name, descriptor);
      });
    }
    for (const method of ["getOwnPropertyDescriptors", "defineProperties"]) {
      interceptMethod(global.Object, method, (original) => (object, descriptors) => {
        if (object === global)
          for (const name of this.#forwarders.keys()) this.#stopForwarding(name);
        return original(object, descriptors);
      });
    }
  }
}
