/**
 * Dedicated and shared workers. Each is a realm in the process of the tab that created it, so its
 * messages take no virtual time, and it freezes and stops with that tab.
 */

import type { RealmServices } from "../active-realm.js";
import { type Bundle, findWorkerBundle } from "../bundle.js";
import { watchMissingApis } from "../caught-missing-api.js";
import { defineEventHandlers, MessageEvent } from "../network/events.js";
import { BACKEND_ORIGIN } from "../network/network.js";
import { enterRealm } from "../shared-classes.js";
import { findBundleLine } from "../stack.js";
import { fireEvent, PlatformEventTarget } from "../web/listeners.js";
import { defineLazily } from "../web/shared.js";
import { installEventTarget } from "./global-events.js";
import { ChannelEnd, MessagePort, type TransferOptions } from "./message-port.js";
import { getTab, type Profile, type Tab } from "./profile.js";

type WorkerKind = "Dedicated" | "Shared";

/** Libraries tell the kinds apart by these handlers, as in `"onconnect" in self`. */
const EVENT_TYPES: Record<WorkerKind, string[]> = {
  Dedicated: ["message", "messageerror"],
  Shared: ["connect"],
};
const LOCATION_PARTS = [
  "href",
  "origin",
  "protocol",
  "host",
  "hostname",
  "port",
  "pathname",
  "search",
  "hash",
] as const;

/** The classes that own a connection, and the method that closes it. */
const CONNECTION_CLASSES = { WebSocket: "close", EventSource: "close", XMLHttpRequest: "abort" };

function resolveScript({ runtime }: RealmServices, address: unknown): [url: URL, bundle: Bundle] {
  const url = new URL(String(address), BACKEND_ORIGIN);
  const bundle = findWorkerBundle(decodeURI(url.pathname));
  if (bundle) return [url, bundle];
  return runtime.rejectUnsupported(
    `a worker whose script ${url.href} is not in the build`,
    "add its file to `syncsim.workers` in package.json",
  );
}

function createWorkerLocation(url: URL): object {
  const parts = Object.fromEntries(LOCATION_PARTS.map((part) => [part, url[part]]));
  return Object.freeze({ ...parts, toString: () => url.href });
}

/** Closes the connections of `realm` when it ends, after which it gets none of their events. */
function confineConnections({ global, lifetime }: RealmServices): void {
  for (const [name, closeMethod] of Object.entries(CONNECTION_CLASSES)) {
    const property = Object.getOwnPropertyDescriptor(global, name);
    defineLazily(global, name, () => {
      const baseClass = property?.get?.call(global) as new (...values: unknown[]) => EventTarget;
      return class extends baseClass {
        constructor(...parameters: unknown[]) {
          super(...parameters);
          const close = Reflect.get(this, closeMethod) as () => void;
          const removeCleanup = lifetime.addCleanup(() => close.call(this));
          this.addEventListener("close", removeCleanup);
        }

        override dispatchEvent(event: Event): boolean {
          if (lifetime.hasEnded) return true;
          lifetime.onActivity?.();
          return super.dispatchEvent(event);
        }
      };
    });
  }
  const fetchProperty = Object.getOwnPropertyDescriptor(global, "fetch");
  defineLazily(global, "fetch", (): typeof fetch => {
    const baseFetch = fetchProperty?.get?.call(global) as typeof fetch;
    return (input, init) => {
      const controller = new global.AbortController();
      lifetime.addCleanup(() => controller.abort());
      const ownSignal =
        init?.signal ?? (input instanceof global.Request ? input.signal : undefined);
      const signal = global.AbortSignal.any([controller.signal, ...(ownSignal ? [ownSignal] : [])]);
      return new Promise((resolve, reject) => {
        if (lifetime.hasEnded) return;
        baseFetch(input, { ...init, signal }).then(
          lifetime.guardCallback(resolve),
          lifetime.guardCallback(reject),
        );
      });
    };
  });
}

class RunningWorker {
  readonly realm: ReturnType<RealmServices["createWorkerRealm"]>;
  /** The target of the events of the worker's global object. */
  readonly events = new EventTarget();

  constructor(parent: RealmServices, kind: WorkerKind, [url, bundle]: [URL, Bundle], name: string) {
    const realm = (this.realm = parent.createWorkerRealm(bundle));
    const { global, lifetime, runtime } = realm;
    installEventTarget(global, this.events, EVENT_TYPES[kind]);
    const scopeClass = Object.defineProperty(() => undefined, Symbol.hasInstance, {
      value: (value: unknown) => value === global,
    });
    Object.assign(global, {
      WorkerGlobalScope: scopeClass,
      [`${kind}WorkerGlobalScope`]: scopeClass,
      name,
      location: createWorkerLocation(url),
      close: () => runtime.tasks.queueTask(() => lifetime.end()),
    });
    // As in a page that is not cross-origin isolated. Libraries then do without `Atomics.wait`.
    Reflect.deleteProperty(global, "SharedArrayBuffer");
    if (kind === "Shared") Reflect.deleteProperty(global, "Worker");
    confineConnections(realm);
    watchMissingApis(realm);
    for (const type of ["online", "offline"]) {
      const dispatch = lifetime.guardCallback(() => fireEvent(this.events, new Event(type)));
      const forwardEvent = () => runtime.tasks.queueTask(dispatch);
      runtime.globalEvents.addEventListener(type, forwardEvent);
      lifetime.addCleanup(() => runtime.globalEvents.removeEventListener(type, forwardEvent));
    }
  }

  /** `onLoad` runs when the script has returned or awaits. `owner` gets its uncaught exceptions. */
  loadScript(bundle: Bundle, owner: EventTarget | undefined, onLoad: () => void): void {
    const { global, lifetime, runtime } = this.realm;
    const findTargets = (type: string, error: unknown): EventTarget[] | undefined => {
      const stack = String((Object(error) as Partial<Error>).stack);
      if (findBundleLine(stack)[0] !== bundle) return undefined;
      return type === "error" && owner ? [this.events, owner, runtime.globalEvents] : [this.events];
    };
    lifetime.onActivity = () => {
      enterRealm(global);
      // Of several workers with one script, an error belongs to the one that has run last.
      runtime.errorRoutes.delete(findTargets);
      runtime.errorRoutes.add(findTargets);
    };
    lifetime.addCleanup(() => runtime.errorRoutes.delete(findTargets));
    runtime.tasks.queueTask(
      lifetime.guardCallback(() => {
        this.realm.evaluateBundle().catch((error: unknown) => runtime.reportException(error));
        onLoad();
      }),
    );
  }
}

export function createWorkerClass(parent: RealmServices): object {
  class Worker extends PlatformEventTarget {
    readonly #worker: RunningWorker;
    readonly #end: ChannelEnd;

    constructor(address: unknown, { name = "" } = {}) {
      super();
      const script = resolveScript(parent, address);
      const [outerEnd, innerEnd] = ChannelEnd.createPair();
      this.#end = outerEnd;
      this.#worker = new RunningWorker(parent, "Dedicated", script, name);
      const { realm, events } = this.#worker;
      Reflect.set(realm.global, "postMessage", (data: unknown, options?: TransferOptions) =>
        innerEnd.postMessage(realm, data, options),
      );
      outerEnd.start(parent, this);
      this.#worker.loadScript(script[1], this, () => innerEnd.start(realm, events));
      realm.lifetime.addCleanup(parent.lifetime.addCleanup(() => this.terminate()));
    }

    postMessage(data: unknown, options?: TransferOptions): void {
      this.#end.postMessage(parent, data, options);
    }

    terminate(): void {
      this.#end.close();
      this.#worker.realm.lifetime.end();
    }
  }

  defineEventHandlers(Worker.prototype, ["message", "messageerror", "error"]);
  return Worker;
}

/** Returns the shared workers of a device, by their script and name. */
function createSharedWorkerMap(profile: Profile) {
  const workers = new Map<string, RunningWorker>();
  profile.events.on("tab_stopped", (tab) => {
    for (const [key, { realm }] of workers) if (realm.page === tab.page) workers.delete(key);
  });
  return workers;
}

/** In a browser, a shared worker outlives the tab that created it while another tab is connected. */
function watchOwnerTab(tab: Tab, ownerTab: Tab, { lifetime }: RealmServices): void {
  const checkOwner = lifetime.guardCallback(() => {
    tab.watchOtherTabs();
    if (tab.profile.tabs.has(ownerTab)) return;
    tab.runtime.rejectUnsupported(
      "a `SharedWorker` that outlives the tab that created it",
      "remove `tab` from `survivedFaults`, or use a dedicated worker in the tab that holds a Web Lock",
    );
  });
  tab.runtime.deviceEvents.on("lock_released", checkOwner);
  checkOwner();
}

export function createSharedWorkerClass(page: RealmServices): object {
  const tab = getTab(page);
  const workers = tab.profile.getShared(createSharedWorkerMap);

  function findOrStartWorker(script: [URL, Bundle], name: string): RunningWorker {
    const key = `${script[0].href} ${name}`;
    tab.refreshSession();
    const running = workers.get(key);
    if (running && !running.realm.lifetime.hasEnded) return running;
    const worker = new RunningWorker(page, "Shared", script, name);
    workers.set(key, worker);
    worker.loadScript(script[1], undefined, () => undefined);
    return worker;
  }

  class SharedWorker extends PlatformEventTarget {
    readonly port: MessagePort;

    constructor(address: unknown, options: string | { name?: string } = "") {
      super();
      const name = typeof options === "string" ? options : (options.name ?? "");
      const { realm, events } = findOrStartWorker(resolveScript(page, address), name);
      const [outerEnd, innerEnd] = ChannelEnd.createPair();
      this.port = new MessagePort(page, outerEnd);
      const connect = realm.lifetime.guardCallback(() => {
        const source = new MessagePort(realm, innerEnd);
        fireEvent(events, new MessageEvent("connect", { data: "", ports: [source], source }));
      });
      tab.postTask(getTab(realm), "connection to a shared worker", connect);
      if (realm.page !== page) watchOwnerTab(tab, getTab(realm), realm);
    }
  }

  defineEventHandlers(SharedWorker.prototype, ["error"]);
  return SharedWorker;
}
