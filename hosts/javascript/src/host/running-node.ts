/** One start of a client or of the backend. */

import type { Contract } from "../contract.js";
import type { Engine } from "../engine.js";
import { createDeclaredCalls } from "../generated-calls.js";
import type { AppState, BackendNode, ClientNode, EngineOptions, SimulatedNode } from "../node.js";
import { BACKEND_BUNDLE, findBundle, getEngineBundle } from "./bundle.js";
import { watchMissingApis } from "./caught-missing-api.js";
import { ClientDriver } from "./client-driver.js";
import { chainHandlers, type Handler } from "./handler.js";
import { copyAsJson } from "./json-copy.js";
import { loadPage, loadProfile, loadServeHttp } from "./lazy-modules.js";
import { Connections } from "./network/connections.js";
import { OperationRunner } from "./operations.js";
import type {
  AccessRequest,
  EditRequest,
  Frame,
  NodeRequest,
  ReadRequest,
  StartRequest,
} from "./protocol.js";
import { Realm } from "./realm.js";
import { Runtime } from "./runtime.js";
import { fireEvent } from "./web/listeners.js";

export interface Configuration {
  options: EngineOptions;
  contract: Contract;
}

type MutableBackendNode = BackendNode & { members: Map<number, readonly number[]> };

/** The result of one of these must not wait for the latency of a call, unless the engine lets it wait. */
const UNDELAYED_REQUESTS = new Set<NodeRequest["type"]>([
  ...(["start_client", "start_backend", "apply_edit", "report_state"] as const),
  ...(["list_items", "read_item", "read_notebook"] as const),
]);

export class RunningNode {
  readonly #runtime: Runtime;
  readonly #realm: Realm;
  readonly #connections: Connections;
  readonly #driver: ClientDriver;
  readonly #operations: OperationRunner;
  readonly #options: EngineOptions;
  /** Whether this is a page whose device may have other tabs. */
  readonly #isTab: boolean;
  readonly #versionAge: number;
  #getState: (() => unknown) | undefined;
  #backend: MutableBackendNode | undefined;
  #client: ClientNode | undefined;
  /** When the app is suspended or killed. It is `Infinity` in the foreground. */
  #backgroundDeadlineMicros = Infinity;
  /** Starts an app that waits for its initial state. See `#deferStart`. */
  #resumeStart: (() => void) | undefined;

  constructor(request: Frame & StartRequest, { options, contract }: Configuration) {
    const { node, process: name = "", services } = request;
    const bundle = (node === "backend" && findBundle(BACKEND_BUNDLE)) || getEngineBundle();
    this.#runtime = new Runtime(node === "backend" ? "node" : bundle.platform, contract);
    this.#runtime.setFrame(request);
    this.#versionAge = request.version_age;
    this.#realm = new Realm(this.#runtime, bundle, { node, name, services });
    this.#isTab = this.#realm.isBrowser && Boolean(contract.survivedFaults?.includes("tab"));
    this.#connections = new Connections(this.#runtime);
    // In an app, a global that is absent here is absent on the phone too.
    if (bundle.platform !== "react-native") watchMissingApis(this.#realm);
    this.#realm.sharedContext?.finishSetup();
    this.#driver = new ClientDriver(this.#realm);
    this.#operations = new OperationRunner(this.#runtime);
    this.#options = this.#realm.importJson(options);
  }

  /** Call it when another process of the device has run. */
  discardCachedStorage(): void {
    this.#realm.disk.discardValueCopy();
  }

  handleRequest(id: number, request: NodeRequest): Handler {
    const runtime = this.#runtime;
    runtime.setFrame(request);
    const isUndelayed = UNDELAYED_REQUESTS.has(request.type);
    runtime.mayDelayCompletions = !isUndelayed;
    if (this.#resumeStart && isUndelayed && request.type !== "report_state") {
      // An edit or a read may precede the timer of `#deferStart`. The oracles would excuse it in a loading client.
      const start = runtime.startHandler(id, this.#resumeStart);
      return chainHandlers(start, () => this.#dispatchRequest(id, request));
    }
    return this.#dispatchRequest(id, request);
  }

  #dispatchRequest(id: number, request: NodeRequest): Handler {
    const runtime = this.#runtime;
    const { timers, disk, network } = this.#realm;
    switch (request.type) {
      case "message":
      case "connection_opened":
      case "connection_closed":
      case "error_response":
        return runtime.startHandler(id, () => this.#connections.handleEvent(request));
      case "stream_accepted":
      case "stream_connected":
      case "stream_data":
      case "stream_drained":
      case "stream_failed":
        return runtime.startHandler(id, () => network.handleEvent(request));
      case "timer":
        return runtime.startHandler(id, () => timers.handleTimerEvent(request.timer));
      case "sync_completed":
        return runtime.startHandler(id, () => disk.completeSync(request.sync));
      case "sync_failed":
        runtime.hasMetStorageFault = true;
        // The failure may have undone writes.
        disk.discardValueCopy();
        return runtime.startHandler(id, () => disk.completeSync(request.sync, request.errno));
      case "storage_evicted":
        runtime.hasMetStorageFault = true;
        disk.discardValueCopy();
        return runtime.startHandler(id, () => runtime.deviceEvents.emit(request.type));
      case "lock_released":
        return runtime.startHandler(id, () => runtime.deviceEvents.emit(request.type));
      case "notification":
        return runtime.startHandler(id, () =>
          runtime.deviceEvents.emit(request.type, request.payload),
        );
      case "connectivity_changed":
        return runtime.startHandler(id, () => {
          fireEvent(runtime.globalEvents, new Event(request.is_online ? "online" : "offline"));
        });
      case "app_state_changed":
        return runtime.startHandler(id, () =>
          this.#changeAppState(request.is_background ? request.remaining_micros : Infinity),
        );
      case "query_changed":
        return runtime.startHandler(id, () => this.#client?.onQueryChange?.(request.notebook));
      case "access_changed":
        return runtime.startHandler(id, () => this.#changeAccess(request));
      case "report_state":
        return runtime.startQuery(id, {
          subject: "the function of `exposeState`",
          run: () => copyAsJson("the exposed state", this.#getState?.()),
        });
      case "apply_edit":
        return this.#applyEdit(id, request);
      case "list_items":
      case "read_item":
      case "read_notebook":
        return this.#read(id, request);
      case "start_client":
      case "start_backend":
        return runtime.startHandler(id, () => {
          const hasAppState =
            runtime.platform === "react-native" &&
            runtime.contract.survivedFaults?.includes("background");
          if (hasAppState) this.#deferStart(request);
          else this.#start(request).catch((error: unknown) => runtime.fail(error));
        });
    }
  }

  /**
   * An app's modules can read `AppState.currentState`, but the event of a launch in the background follows the start
   * request. It precedes every edit, read and timer, so the app starts at the first of those four.
   */
  #deferStart(request: Frame & StartRequest): void {
    const runtime = this.#runtime;
    const resumeStart = (): void => {
      this.#resumeStart = undefined;
      timeout.close();
      runtime.mayDelayCompletions = false;
      const deadlineMicros = this.#backgroundDeadlineMicros;
      this.#start(request)
        .then(() => {
          // The adapter gets the event of the launch as on other platforms, unless a later one has replaced it.
          if (runtime.isInBackground && deadlineMicros === this.#backgroundDeadlineMicros)
            this.#client?.onAppStateChange?.(this.#getAppState());
        })
        .catch((error: unknown) => runtime.fail(error));
    };
    const timeout = this.#realm.timers.startPreciseTimer("start of the app", resumeStart, 0);
    this.#resumeStart = resumeStart;
    runtime.emitEffect({ type: "report_loading", is_loading: true });
  }

  #changeAccess({ client, notebook, is_member: isMember }: AccessRequest): void {
    const change = this.#realm.importJson({ client, notebook, isMember });
    const backend = this.#backend;
    if (!backend) return this.#driver.changeAccess(change);
    const members = (backend.members.get(notebook) ?? []).filter((member) => member !== client);
    if (isMember) members.push(client);
    members.sort((first, second) => first - second);
    backend.members.set(notebook, this.#realm.importJson(members));
    backend.onAccessChange?.(change);
  }

  #changeAppState(remainingMicros: number): void {
    this.#backgroundDeadlineMicros = this.#runtime.monotonicMicros + remainingMicros;
    const state = this.#getAppState();
    this.#runtime.isInBackground = state.isBackground;
    if (this.#realm.isBrowser) loadPage().setAppHidden(this.#realm, state.isBackground);
    this.#runtime.deviceEvents.emit("app_state_changed", state.isBackground);
    this.#client?.onAppStateChange?.(state);
    this.#resumeStart?.();
  }

  #getAppState(): AppState {
    const remainingMicros = this.#backgroundDeadlineMicros - this.#runtime.monotonicMicros;
    // JSON has no infinity.
    return Object.assign(this.#realm.importJson({ isBackground: remainingMicros < Infinity }), {
      remainingMillis: Math.max(remainingMicros, 0) / 1000,
    });
  }

  #read(id: number, request: ReadRequest): Handler {
    const item = request.type === "read_item" ? request.item : "";
    return this.#operations.startOperation(id, {
      key: `${request.type} ${request.notebook} ${item}`,
      isRead: true,
      run: () => this.#driver.read(request),
      describe: () => this.#driver.describeLastCall(),
    });
  }

  #applyEdit(id: number, request: EditRequest): Handler {
    return this.#operations.startOperation(id, {
      key: `${request.type} ${request.edit}`,
      isRead: false,
      run: () => {
        if (this.#isTab) loadPage().focusTab(this.#realm);
        this.#realm.completionDelays.completeAll();
        return this.#driver.applyEdit(request);
      },
      describe: () => this.#driver.describeLastCall(),
    });
  }

  async #start(request: Frame & StartRequest): Promise<void> {
    if (request.type === "start_backend") {
      // Members may change while the engine's modules load.
      this.#backend = this.#createBackendNode(request.members, request.restore_count);
      await this.#startBackend(this.#backend);
    } else {
      // The other tabs can reach this one only after it has joined their profile.
      if (this.#isTab) loadProfile().getTab(this.#realm);
      const engine = await this.#realm.loadEngine();
      const node = this.#createClientNode(Number(request.node), request.notebooks);
      this.#client = node;
      this.#runtime.emitEffect({ type: "report_loading", is_loading: true });
      this.#driver.attachClient(engine.model, await engine.startClient(node));
      this.#runtime.emitEffect({ type: "report_loading", is_loading: false });
    }
  }

  /** A server's own entry point needs no `startBackend`, because evaluating it starts the server. */
  async #startBackend(node: BackendNode): Promise<void> {
    const realm = this.#realm;
    if (realm.bundle.fileName === BACKEND_BUNDLE) {
      const { startBackend } = (await realm.evaluateBundle()) as Pick<Engine, "startBackend">;
      return startBackend?.(node);
    }
    const engine = await realm.loadEngine();
    if (typeof engine.startBackend !== "function") {
      throw new TypeError("the engine needs `startBackend`, or package.json `syncsim.backend`");
    }
    return engine.startBackend(node);
  }

  #createNode(): SimulatedNode {
    const runtime = this.#runtime;
    const { disk, identity } = this.#realm;
    return {
      options: this.#options,
      processName: identity.name,
      versionAge: this.#versionAge,
      storage: disk.storage,
      files: disk.files,
      connect: (peer, service) => this.#connections.connect(peer, service),
      acceptConnections: (accept) => (this.#connections.acceptConnection = accept),
      exposeState: (getState) => (this.#getState = getState),
      ...createDeclaredCalls({
        emitEffect: (effect) => runtime.emitEffect(effect),
        runQuery: (call) => {
          const { result, errno } = runtime.makeCall(call);
          if (errno !== undefined) throw new Error(`${call.type} failed with errno ${errno}`);
          return this.#realm.importJson(result);
        },
      }),
      shouldInjectFault: (name) => runtime.shouldInjectFault(name),
    };
  }

  #createClientNode(id: number, notebooks: number[]): ClientNode {
    const runtime = this.#runtime;
    return {
      ...this.#createNode(),
      id,
      notebooks: this.#realm.importJson(notebooks),
      getAppState: () => this.#getAppState(),
      recordEdit: (edit, data) =>
        runtime.emitEffect({ type: "record_edit", edit, data: copyAsJson("an edit's data", data) }),
    };
  }

  #createBackendNode(members: Record<string, number[]>, restoreCount: number): MutableBackendNode {
    const entries = Object.entries(this.#realm.importJson(members));
    return {
      ...this.#createNode(),
      members: new this.#realm.global.Map(entries.map(([id, clients]) => [Number(id), clients])),
      restoreCount,
      serveHttp: (handleRequest) =>
        loadServeHttp().serveHttp(this.#realm, handleRequest as (request: unknown) => unknown),
    };
  }
}
