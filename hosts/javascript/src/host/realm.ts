/**
 * One `vm` context with simulated globals. Each node start evaluates a bundle in a new one, so no
 * module-level state is shared between nodes or survives a crash. sharing/ can give the same effect in one context.
 */

import { dirname } from "node:path/posix";
import type { Script } from "node:vm";

import type { Engine } from "../engine.js";
import type { Device } from "../react-native/device-interface.js";
import { type RealmServices, registerRealm } from "./active-realm.js";
import type { CookieJar } from "./browser/cookie-jar.js";
import { installBrowserGlobals } from "./browser/globals.js";
import { Lifetime } from "./browser/lifetime.js";
import { BACKEND_BUNDLE, type Bundle, findBundle, getWasmModule } from "./bundle.js";
import { checkAliasUse } from "./caught-missing-api.js";
import { checkGlobalRead, createCheckedGlobals } from "./checked-globals.js";
import { CompletionDelays } from "./completion-delays.js";
import { createContext } from "./contexts.js";
import {
  loadCompressionStreams,
  loadCookieJar,
  loadFetch,
  loadHeaders,
  loadMessagePort,
  loadRequest,
  loadResponse,
  loadWebSocket,
} from "./lazy-modules.js";
import { CloseEvent, MessageEvent } from "./network/events.js";
import { Network, type ProcessIdentity } from "./network/network.js";
import { createRequire, loadModule } from "./node/modules.js";
import { createConsole, createProcess } from "./node/process.js";
import { createDevice } from "./react-native-device.js";
import type { Runtime } from "./runtime.js";
import { enterProcess } from "./shared-classes.js";
import type { SharedContext } from "./sharing/shared-context.js";
import { joinSharedContext } from "./sharing/shared-contexts.js";
import { Disk } from "./storage.js";
import { Timers } from "./timers.js";
import { createMonotonicClocks } from "./web/clocks.js";
import { createWebCrypto, type WebCrypto } from "./web/crypto.js";
import { createWebAssembly } from "./web/language.js";
import { defineLazily } from "./web/shared.js";

/** The first parameter of the function that the bundler wraps a bundle in. */
interface BundleImports {
  loadModule(name: string): unknown;
  /** Throws, as `require` does for an addon that is not installed. */
  loadAddon(name: string): unknown;
  getWasmModule(fileName: string): object;
  /** Returns the `import.meta` of the module at `path`. */
  getImportMeta(path: string): object;
  exportEntry(exports: object): void;
  checkedGlobals: object;
  checkGlobalRead(name: string): void;
  checkAliasUse(value: unknown, members: string[]): void;
  /** Only a bundle for React Native has it. */
  device?: Device;
}

type BundleFunction = (imports: BundleImports, require: unknown) => Promise<void>;

export class Realm implements RealmServices {
  readonly global: typeof globalThis;
  readonly sharedContext: SharedContext | undefined;
  readonly lifetime = new Lifetime();
  readonly timers: Timers;
  readonly completionDelays: CompletionDelays;
  readonly disk: Disk;
  readonly network: Network;
  readonly webCrypto: WebCrypto;
  readonly isBrowser: boolean;
  readonly page: Realm;

  /** A worker has the `page` in whose process it runs. */
  constructor(
    readonly runtime: Runtime,
    readonly bundle: Bundle,
    readonly identity: ProcessIdentity,
    page?: Realm,
  ) {
    // The host must not set up this realm with another process's changes of the built-ins.
    enterProcess(runtime.hostOverlay, runtime.pageGlobal);
    // A process runs its workers in turn with its page, without a switch, so those keep their own contexts.
    if (!page && !runtime.isDetached)
      runtime.contextMember = joinSharedContext(bundle, identity.node === "backend");
    this.sharedContext = page ? undefined : runtime.contextMember?.context;
    this.global = this.sharedContext?.global ?? createContext();
    this.page = page ?? this;
    if (!page) registerRealm(this);
    runtime.pageGlobal = this.page.global;
    this.isBrowser = runtime.platform === "browser";
    this.timers = new Timers(runtime, this.lifetime, page?.timers);
    this.completionDelays = page?.completionDelays ?? new CompletionDelays(runtime, this.timers);
    this.disk = page?.disk ?? new Disk(runtime);
    this.network = page?.network ?? new Network(runtime, identity);
    this.webCrypto = createWebCrypto(runtime, this.completionDelays);
    this.#installPortableGlobals();
    // The entry module has a client's code, whose imports may need them on the backend too.
    if (bundle.fileName !== BACKEND_BUNDLE)
      installBrowserGlobals(this, bundle.platform === "browser");
  }

  getCookieJar(): CookieJar | undefined {
    return this.runtime.platform === "node" ? undefined : loadCookieJar().openCookieJar(this);
  }

  createWorkerRealm(bundle: Bundle): Realm {
    return new Realm(this.runtime, bundle, this.identity, this.page);
  }

  /** Returns a copy of the JSON value `value` that consists of this realm's objects. */
  importJson<Value>(value: Value): Value {
    return this.global.JSON.parse(JSON.stringify(value)) as Value;
  }

  /** Evaluates the bundle and returns the exports of its entry module. */
  async evaluateBundle(): Promise<Record<string, unknown>> {
    let exports = {};
    const shared = this.sharedContext?.enterBundle(this.bundle.findSharedScript() as Script);
    const evaluate = (shared?.hoistFunctions() ??
      this.bundle.getScript().runInContext(this.global)) as BundleFunction;
    const imports: BundleImports = {
      loadModule: (name) => loadModule(this, name),
      loadAddon: createRequire(this, "/"),
      getWasmModule,
      getImportMeta: (path) => ({
        url: encodeURI(`file://${path}`),
        filename: path,
        dirname: dirname(path),
      }),
      exportEntry: (exported) => (exports = exported),
      checkedGlobals: createCheckedGlobals(this),
      checkGlobalRead: (name) => checkGlobalRead(this, name),
      checkAliasUse: (value, members) => checkAliasUse(this, value, members),
    };
    if (this.bundle.platform === "react-native") imports.device = createDevice(this);
    await evaluate(imports, createRequire(this, `/${this.bundle.fileName}`));
    shared?.finishEvaluation();
    return exports;
  }

  /** Evaluates the bundle of the entry module, and returns its default export. */
  async loadEngine(): Promise<Engine> {
    const engine = Object((await this.evaluateBundle()).default) as Partial<Engine>;
    if (typeof engine.startClient !== "function") {
      throw new TypeError(
        "the entry module must have `export default defineEngine({ ... })`, " +
          "with the function `startClient`, or `defineService({ ... })` if it has no client",
      );
    }
    if (findBundle(BACKEND_BUNDLE) && engine.startBackend) {
      throw new TypeError(
        "package.json has `syncsim.backend`, so `startBackend` must be an export of that module",
      );
    }
    if (this.bundle.platform === "react-native" && engine.startBackend) {
      throw new TypeError(
        "the entry module is bundled for React Native, so `startBackend` must be an export of the module `syncsim.backend` of package.json",
      );
    }
    return engine as Engine;
  }

  /** Installs what Node and a browser share, and what bundlers for browsers take from Node. */
  #installPortableGlobals(): void {
    const { global, runtime } = this;
    const clocks = createMonotonicClocks(runtime);
    const loadBuiltin = createRequire(this, "/");
    Object.assign(global, this.timers.functions, {
      global,
      console: createConsole(runtime),
      process: createProcess(this, clocks, this.bundle, loadBuiltin),
      performance: clocks.performance,
      crypto: this.webCrypto,
      WebAssembly: createWebAssembly(),
      CloseEvent,
      MessageEvent,
    });
    defineLazily(global, "WebSocket", () => loadWebSocket().createWebSocketClass(this));
    for (const name of ["CompressionStream", "DecompressionStream"] as const) {
      defineLazily(global, name, () => loadCompressionStreams()[name]);
    }
    defineLazily(global, "MessageChannel", () => loadMessagePort().createMessageChannelClass(this));
    defineLazily(global, "MessagePort", () => loadMessagePort().MessagePort);
    defineLazily(global, "Headers", () => loadHeaders().Headers);
    defineLazily(global, "Request", () => loadRequest().Request);
    defineLazily(global, "Response", () => loadResponse().Response);
    defineLazily(global, "fetch", () => loadFetch().createFetch(this));
  }
}
