/** React Native's emitter of the events that native modules send. */

export interface Subscription {
  remove(): void;
}

type Listener = (...parameters: never[]) => unknown;

export class EventEmitter {
  readonly #registrations = new Map<string, Set<{ listener: Listener; context: unknown }>>();

  addListener(type: string, listener: Listener, context?: unknown): Subscription {
    if (typeof listener !== "function")
      throw new TypeError(`the listener of "${type}" must be a function`);
    const registrations = this.#registrations.get(type) ?? new Set();
    const registration = { listener, context };
    this.#registrations.set(type, registrations.add(registration));
    return { remove: () => void registrations.delete(registration) };
  }

  /** Calls the listeners that were registered when this call began. */
  emit(type: string, ...parameters: unknown[]): void {
    for (const { listener, context } of [...(this.#registrations.get(type) ?? [])])
      Reflect.apply(listener, context, parameters);
  }

  removeAllListeners(type?: string): void {
    if (type === undefined) this.#registrations.clear();
    else this.#registrations.delete(type);
  }

  listenerCount(type: string): number {
    return this.#registrations.get(type)?.size ?? 0;
  }
}

export const deviceEventEmitter = new EventEmitter();

/** All native modules share the event names of `deviceEventEmitter`. */
export class NativeEventEmitter {
  addListener(type: string, listener: Listener, context?: unknown): Subscription {
    return deviceEventEmitter.addListener(type, listener, context);
  }

  emit(type: string, ...parameters: unknown[]): void {
    deviceEventEmitter.emit(type, ...parameters);
  }

  removeAllListeners(type: string): void {
    deviceEventEmitter.removeAllListeners(type);
  }

  listenerCount(type: string): number {
    return deviceEventEmitter.listenerCount(type);
  }
}
