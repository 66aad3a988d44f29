/**
 * One `vm` context with simulated globals. Each node start evaluates the engine's bundle in a new
 * one, so no module-level state is shared between nodes or survives a crash.
 */

import * as vm from "node:vm";

import type { Engine } from "../engine.js";
import { registerRealm } from "./active-realm.js";
import { getScript, getWasmModule } from "./bundle.js";
import { loadModule } from "./modules.js";
import { createBrowserWebSocketClass } from "./network/browser-websocket.js";
import { CloseEvent, MessageEvent } from "./network/events.js";
import { createFetch } from "./network/fetch.js";
import { Network } from "./network/network.js";
import type { StoredData } from "./protocol.js";
import type { Runtime } from "./runtime.js";
import { Disk } from "./storage.js";
import { Timers } from "./timers.js";
import { createMonotonicClocks, replaceWallClock } from "./web/clocks.js";
import { createWebCrypto, type WebCrypto } from "./web/crypto.js";
import { replaceLanguageBuiltins } from "./web/language.js";
import { createLocalStorage } from "./web/local-storage.js";
import { createConsole, createProcess } from "./web/process.js";
import { defineLazily, installSharedGlobals, loadSharedGlobal } from "./web/shared.js";

/** The parameter of the function that the bundler wraps the engine in. */
interface BundleImports {
  loadModule(name: string): unknown;
  getWasmModule(fileName: string): object;
  exportEngine(engine: unknown): void;
}

export class Realm {
  /** An ordinary global object is several times faster to access than a contextified one. */
  readonly global = vm.createContext(vm.constants.DONT_CONTEXTIFY) as typeof globalThis;
  readonly timers: Timers;
  readonly disk: Disk;
  readonly network: Network;
  readonly webCrypto: WebCrypto;

  constructor(
    readonly runtime: Runtime,
    storedData: StoredData,
    isOrdered: boolean,
  ) {
    registerRealm(this);
    this.timers = new Timers(runtime);
    this.disk = new Disk(runtime, storedData);
    this.network = new Network(runtime, this.timers, isOrdered);
    this.webCrypto = createWebCrypto(runtime);
    installSharedGlobals(this.global);
    replaceLanguageBuiltins(this.global, runtime);
    replaceWallClock(this.global, () => runtime);
    this.#installSimulatedGlobals();
  }

  /** Returns a copy of the JSON value `value` that consists of this realm's objects. */
  importJson<Value>(value: Value): Value {
    return this.global.JSON.parse(JSON.stringify(value)) as Value;
  }

  /** Evaluates the bundle and returns the default export of its entry module. */
  async loadEngine(): Promise<Engine> {
    let engine: unknown;
    const evaluate = getScript().runInContext(this.global) as (
      imports: BundleImports,
    ) => Promise<void>;
    await evaluate({
      loadModule: (name) => loadModule(this, name),
      getWasmModule,
      exportEngine: (exported) => (engine = exported),
    });
    const { startClient, startBackend } = Object(engine) as Partial<Record<keyof Engine, unknown>>;
    if (typeof startClient !== "function" || typeof startBackend !== "function") {
      throw new TypeError(
        "the entry module must have `export default defineEngine({ ... })`, " +
          "with the functions `startClient` and `startBackend`",
      );
    }
    return engine as Engine;
  }

  #installSimulatedGlobals(): void {
    const { global, runtime } = this;
    const clocks = createMonotonicClocks(runtime);
    const events = runtime.globalEvents;
    Object.assign(global, this.timers.functions, {
      global,
      self: global,
      window: global,
      console: createConsole(runtime),
      process: createProcess(runtime, clocks),
      performance: clocks.performance,
      crypto: this.webCrypto,
      CloseEvent,
      MessageEvent,
      navigator: {
        userAgent: "syncsim",
        language: "en-US",
        hardwareConcurrency: 1,
        get onLine(): boolean {
          return runtime.isOnline;
        },
      },
      addEventListener: events.addEventListener.bind(events),
      removeEventListener: events.removeEventListener.bind(events),
      dispatchEvent: events.dispatchEvent.bind(events),
    });
    defineLazily(global, "localStorage", () =>
      createLocalStorage(runtime, this.timers, this.disk.snapshots),
    );
    defineLazily(global, "WebSocket", () => createBrowserWebSocketClass(this.network));
    defineLazily(global, "fetch", () => {
      loadSharedGlobal("Response");
      return createFetch(this.network);
    });
  }
}
