/** The execution state of one node start: its clocks, its task queue and its effects. */

import { EventEmitter } from "node:events";
import { constants } from "node:os";
import { format } from "node:util";

import type { Contract } from "../contract.js";
import { bindAsyncContext, clearAsyncStores } from "./async-context.js";
import type { Platform } from "./bundle.js";
import { replaceLoneSurrogates } from "./bytes.js";
import { channel } from "./channel.js";
import { describeFailure, isUnsupported, UnsupportedError } from "./failure.js";
import { type Handler, mapResponse } from "./handler.js";
import { pendingRequestId } from "./hang.js";
import { findIrreversibleHostChange } from "./isolation/host-objects.js";
import { Overlay } from "./isolation/object-guard.js";
import { runMicrotasks } from "./microtasks.js";
import type { Call, CallAnswer, Effect, Failure, Frame, Response } from "./protocol.js";
import { Random } from "./random.js";
import { enterProcess, enterRealm } from "./shared-classes.js";
import type { ContextMember } from "./sharing/shared-context.js";
import { mapLoggedFrames, mapStack } from "./stack.js";
import { type Task, TaskQueue } from "./task-queue.js";

/** A computation that must have its result without virtual time passing. */
export interface Query {
  /** Names the computation in an error message. */
  subject: string;
  run: () => unknown;
}

/** The effects whose answer comes in a later handler. */
const WAITING_EFFECTS = new Set(["set_timer", "start_sync", "connect", "connect_stream"]);

const MAX_BLOCKING_SYNC_COUNT = 32;

const { EIO, ENOENT, ENOSPC } = constants.errno;
/** The answers of an empty disk that discards writes, for module-level code that runs on no node. */
const DETACHED_ANSWERS: Partial<Record<Call["type"], CallAnswer>> = {
  get_path_metadata: { result: null, errno: ENOENT },
  get_handle_metadata: { result: { inode: 1, is_directory: false, is_linked: true, length: 0 } },
  get_file_times: { result: { access_micros: 0, modification_micros: 0, change_micros: 0 } },
  get_device_session: {
    result: { number: 0, eviction_count: 0, own_start: 0, running_starts: [0] },
  },
  get_value: { result: null },
  list_directory: { result: [] },
  list_files: { result: [] },
  read_file: { result: null },
  read_handle: { result: Buffer.alloc(0) },
  scan_values: { result: [] },
};

let activeRuntime: Runtime | undefined;

/** Returns the runtime whose handler is running, for the code that all nodes share. */
export function getActiveRuntime(): Runtime {
  if (!activeRuntime) throw new Error("no handler has started yet");
  return activeRuntime;
}

function createWaitError({ subject }: Query): UnsupportedError {
  return new UnsupportedError(
    `${subject} that waits for a timer, a sync or a message`,
    "answer from memory or from `node.storage`",
  );
}

function createIrreversibleChangeError(objectName: string): UnsupportedError {
  return new UnsupportedError(
    `an earlier handler's irreversible change of \`${objectName}\`, which all nodes take from Node,`,
    "do not freeze or seal that object",
  );
}

export class Runtime implements Handler {
  monotonicMicros = 0;
  wallClockMicros = 0;
  isOnline = true;
  isInBackground = false;
  readonly random = new Random();
  /** For the host's own choices, which must not change the numbers that the engine draws. */
  readonly hostRandom = new Random();
  /** Whether a call of the current handler may complete in a later one. See `CompletionDelays`. */
  mayDelayCompletions = false;
  readonly tasks = new TaskQueue();
  /** The number of handlers that this node start has begun. */
  handlerCount = 0;
  /** The number of tasks that the current handler has run. */
  handlerTaskCount = 0;
  /** Whether the current handler has passed data to a socket of `node:net`. */
  hasReadSocket = false;
  /** Whether such a handler has ever reached the limit of blocking syncs. See `ReadQueue`. */
  hasSyncBacklog = false;
  /** The number of tasks that this node start has begun. */
  totalTaskCount = 0;
  /** The global object of the realm that the process started with. */
  pageGlobal = globalThis;
  /** What this process has changed in the objects that all processes share. */
  readonly hostOverlay = new Overlay();
  /** Its part of a context that it shares with other processes. */
  contextMember: ContextMember | undefined;
  /** The events of the node's global object. */
  readonly globalEvents = new EventTarget();
  /** Each returns the targets of an `error` or `unhandledrejection` event if it is its worker's. */
  readonly errorRoutes = new Set<(type: string, error: unknown) => EventTarget[] | undefined>();
  /** The events of the node's `process`. */
  readonly processEvents = new EventEmitter();
  /** What other processes and faults do to the device. */
  readonly deviceEvents = new EventEmitter<{
    app_state_changed: [isBackground: boolean];
    lock_released: [];
    notification: [payload: Buffer];
    storage_evicted: [];
  }>();
  /** Whether this start has met a storage error or an eviction. */
  hasMetStorageFault = false;
  /** Whether it runs the module-level code and the checks of the engine's definition, and so has no device. */
  isDetached = false;
  /** The permissions that a new file or directory does not get. */
  umask = 0o22;
  /** The ID of this process's newest `AsyncResource`. */
  lastAsyncId = 1;

  #startMicros: number | undefined;
  #requestId = 0;
  /** The number of blocking syncs of a file handle in the current handler. */
  #handlerSyncCount = 0;
  /** A task that has left the queue and has not begun. */
  #nextTask: Task | undefined;
  #failure: Failure | undefined;
  #hasExited = false;
  #query: Query | undefined;
  /** Has the stack of the first call that the current query may be waiting for. */
  #waitError: UnsupportedError | undefined;

  /** `platform` decides what an unhandled rejection does. */
  constructor(
    readonly platform: Platform,
    readonly contract: Contract = {},
  ) {}

  /** The time since this node start. */
  get elapsedMicros(): number {
    return this.monotonicMicros - (this.#startMicros ?? 0);
  }

  /** Whether the current handler should leave further messages to a later one. See `EventQueue`. */
  get isAtSyncLimit(): boolean {
    return this.#handlerSyncCount >= MAX_BLOCKING_SYNC_COUNT;
  }

  setFrame(frame: Frame): void {
    this.#startMicros ??= frame.monotonic_micros;
    this.monotonicMicros = frame.monotonic_micros;
    this.wallClockMicros = frame.wall_clock_micros;
    this.isOnline = frame.is_online;
    this.random.setKey(frame.random);
    this.hostRandom.setKey(Number.MAX_SAFE_INTEGER - frame.random);
  }

  /** Returns the handler that runs `firstTask`, then every task that becomes ready without virtual time. */
  startHandler(requestId: number, firstTask: () => void): Handler {
    // eslint-disable-next-line @typescript-eslint/no-this-alias -- see `getActiveRuntime`
    activeRuntime = this;
    this.#requestId = pendingRequestId[0] = requestId;
    this.handlerCount++;
    this.handlerTaskCount = -1;
    this.#handlerSyncCount = 0;
    this.hasReadSocket = false;
    enterProcess(this.hostOverlay, this.pageGlobal);
    this.contextMember?.context.enterMember(this.contextMember);
    const changedObject = findIrreversibleHostChange();
    if (changedObject === undefined) this.#nextTask = { run: firstTask };
    else this.fail(createIrreversibleChangeError(changedObject));
    return this;
  }

  startQuery(requestId: number, query: Query): Handler {
    let outcome: { result: unknown } | undefined;
    this.#query = query;
    const handler = this.startHandler(requestId, () => {
      new Promise((resolve) => resolve(query.run())).then(
        (result) => (outcome = { result }),
        (error: unknown) => this.fail(error),
      );
    });
    return mapResponse(handler, (response) => {
      if (!outcome) this.#failure ??= describeFailure(this.#waitError ?? createWaitError(query));
      this.#query = this.#waitError = undefined;
      response.result = outcome?.result;
      response.error = this.#failure;
    });
  }

  runTasks(): Promise<unknown> | undefined {
    for (;;) {
      const task =
        this.#nextTask ?? (this.#failure || this.#hasExited ? undefined : this.tasks.takeTask());
      if (!task) return undefined;
      const { prerequisite } = task;
      if (prerequisite) {
        this.#nextTask = { ...task, prerequisite: undefined };
        return prerequisite;
      }
      this.#nextTask = undefined;
      this.handlerTaskCount++;
      if (!task.isContinuation) this.totalTaskCount++;
      enterRealm(task.global ?? this.pageGlobal);
      try {
        // `AsyncLocalStorage.enterWith` must not affect later tasks.
        clearAsyncStores();
        bindAsyncContext(task.run)();
      } catch (error) {
        this.reportException(error);
      }
      runMicrotasks();
    }
  }

  createResponse(): Response {
    // The runner then repeats the execution in separate contexts.
    const defect = this.contextMember?.context.findDefect();
    if (defect) this.#failure ??= describeFailure(new UnsupportedError("shared code", defect));
    return { id: this.#requestId, result: undefined, error: this.#failure };
  }

  emitEffect(effect: Effect): void {
    if (activeRuntime !== this || !channel.hasPendingRequest) {
      getActiveRuntime().rejectUnsupported(
        "a callback of one node inside another node's handler",
        "do not share state through Node's built-in objects",
      );
    }
    if (this.#query && WAITING_EFFECTS.has(effect.type)) {
      this.#waitError ??= createWaitError(this.#query);
    }
    // A start takes no time while nothing can interleave with it.
    if (effect.type === "listen" && !this.#query) this.mayDelayCompletions = true;
    channel.addEffect(effect);
  }

  /** Costs an additional round trip. */
  makeCall(call: Call): CallAnswer {
    if (this.isDetached) return DETACHED_ANSWERS[call.type] ?? { result: 0 };
    if (call.type === "sync_handle_blocking") this.#handlerSyncCount++;
    this.hasSyncBacklog ||= this.hasReadSocket && this.isAtSyncLimit;
    const answer = channel.makeCall(call);
    this.hasMetStorageFault ||= answer.errno === EIO || answer.errno === ENOSPC;
    return answer;
  }

  /** Writes `values` to the trace as `console.log` formats them. */
  writeLog(...values: unknown[]): void {
    const message = replaceLoneSurrogates(mapLoggedFrames(format(...values)));
    this.emitEffect({ type: "log", message });
  }

  /** Costs an additional round trip, because the answer depends on the effects so far. */
  shouldInjectFault(name: string): boolean {
    return channel.requestFaultDecision(name);
  }

  /**
   * Fails the execution. Only the first failure is reported. After a storage fault that the contract
   * answers with an exit, it ends only this process.
   */
  fail(error: unknown): void {
    if (this.#hasExited) return;
    if (this.contract.exitsOnStorageError && this.hasMetStorageFault && !isUnsupported(error)) {
      this.writeLog("The process exits with", error);
      this.emitEffect({ type: "exit_process" });
      this.#hasExited = true;
    } else {
      this.#failure ??= describeFailure(error);
    }
  }

  /** Ends the execution as `unsupported`, even if the engine catches the exception. */
  rejectUnsupported(api: string, advice: string): never {
    const error = new UnsupportedError(api, advice);
    this.fail(error);
    throw error;
  }

  /** Makes a later failure of the execution `unsupported`, since the absence of `api` may have caused it. */
  reportMissingApi(api: string, advice: string): void {
    const { message } = new UnsupportedError(api, advice);
    const location = mapStack(new Error().stack ?? "")[0]?.location ?? "an unknown location";
    this.emitEffect({ type: "report_missing_api", message: `${location}: ${message}` });
  }

  /** Fails the execution, unless a listener of `process` or of the global object accepts `error`. */
  reportException(error: unknown): void {
    if (isUnsupported(error)) return this.fail(error);
    const isPrevented = this.#dispatchGlobalEvent("error", { error });
    const hasListener = this.#emitProcessEvent("uncaughtException", error, "uncaughtException");
    if (!isPrevented && !hasListener) this.fail(error);
  }

  /** Without a listener, a browser or an app logs `reason`, and a Node process fails. */
  reportRejection(reason: unknown, promise: unknown): void {
    if (isUnsupported(reason)) return this.fail(reason);
    const fields = { reason, promise, error: reason };
    const isPrevented = this.#dispatchGlobalEvent("unhandledrejection", fields);
    if (this.#emitProcessEvent("unhandledRejection", reason, promise) || isPrevented) return;
    if (this.platform !== "node") return this.writeLog("Uncaught (in promise)", reason);
    if (this.#emitProcessEvent("uncaughtException", reason, "unhandledRejection")) return;
    this.fail(reason);
  }

  /** Returns true if the event had a listener. An exception in a listener ends a Node process. */
  #emitProcessEvent(type: string, ...parameters: unknown[]): boolean {
    try {
      return this.processEvents.emit(type, ...parameters);
    } catch (error) {
      this.fail(error);
      return true;
    }
  }

  /** Returns true if a listener called `preventDefault`. */
  #dispatchGlobalEvent(type: string, fields: { error: unknown }): boolean {
    const routes = Array.from(this.errorRoutes, (findTargets) => findTargets(type, fields.error));
    const { message } = Object(fields.error) as Partial<Error>;
    return (routes.findLast(Boolean) ?? [this.globalEvents]).some((target) => {
      const event = Object.assign(new Event(type, { cancelable: true }), { message }, fields);
      return !target.dispatchEvent(event);
    });
  }
}
