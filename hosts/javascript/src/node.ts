/** The simulated device that a client or the backend runs on. */

import type { DeclaredCalls } from "./generated-calls.js";
import type { CloseReason, SyncStatus } from "./generated.js";
import type { ClientId, EditId, NotebookId } from "./models.js";

/** The values of `--engine-option KEY=VALUE`, over the engine's defaults. */
export type EngineOptions<Name extends string = string> = Readonly<Record<Name, string>>;

export type NodeId = ClientId | "backend";

/** A string is stored or sent as UTF-8. */
export type Bytes = Uint8Array | string;

/** Reads see earlier writes at once. A write is sure to survive a crash only after a sync. */
export interface Syncable {
  /** Resolves, after some virtual time, when all earlier writes are durable. */
  sync(): Promise<void>;
  /** Syncs like `fsync`: the node's later effects and events wait until the sync completes. */
  syncBlocking(): void;
}

/** A key-value store. A crash keeps a prefix of its batches; each `put` or `delete` is one. */
export interface KeyValueStore extends Syncable {
  get(key: string): Uint8Array | undefined;
  /** Returns the value decoded as UTF-8. */
  getText(key: string): string | undefined;
  /** Returns the entries whose keys start with `prefix`, ascending by key. */
  scanPrefix(prefix: string): [key: string, value: Uint8Array][];
  put(key: string, value: Bytes): void;
  delete(key: string): void;
  /** Atomically puts each value, or deletes the key if the value is `null`. */
  writeBatch(entries: Iterable<readonly [key: string, value: Bytes | null]>): void;
}

/** A flat directory. A crash may keep, lose or tear each unsynced write. Writes create the file. */
export interface FileSystem extends Syncable {
  /** Returns the names of all files, ascending. */
  list(): string[];
  read(name: string): Uint8Array | undefined;
  write(name: string, offset: number, data: Bytes): void;
  append(name: string, data: Bytes): void;
  setLength(name: string, length: number): void;
  /** Atomically replaces the file `to`. */
  rename(from: string, to: string): void;
  delete(name: string): void;
}

export type { CloseReason, SyncStatus };

/** A message connection without WebSocket framing. It works in both transport modes. */
export interface Connection {
  readonly peer: NodeId;
  onOpen?: () => void;
  onMessage?: (payload: Uint8Array) => void;
  /** Called when the connection ends or cannot be opened, but not after this end's `close`. */
  onClose?: (reason: CloseReason) => void;
  /** Called when a proxy has answered a message with the HTTP status `status`. `onClose` follows. */
  onErrorResponse?: (status: number) => void;
  /** Throws before `onOpen`, and does nothing after the connection has closed. */
  send(payload: Bytes): void;
  close(): void;
}

/** A grant or a revocation. */
export interface AccessChange {
  client: ClientId;
  notebook: NotebookId;
  isMember: boolean;
}

export interface SimulatedNode<OptionName extends string = string> extends DeclaredCalls {
  readonly options: EngineOptions<OptionName>;
  /** The name of the backend's service or of the client's process. It is empty without a topology. */
  readonly processName: string;
  /** 0 for the engine under test, 1 for the first of the contract's `previousVersions`, and so on. */
  readonly versionAge: number;
  readonly storage: KeyValueStore;
  readonly files: FileSystem;
  /** `service` selects another process of the backend than its main one. */
  connect(peer: NodeId, service?: string): Connection;
  /** Receives each connection that another node opens with `connect`. */
  acceptConnections(accept: (connection: Connection) => void): void;
  /** Shows the JSON value that `getState` returns to the engine's `invariants`. */
  exposeState(getState: () => unknown): void;
  /** Returns true if the plan injects the contract's fault point `name` at this call. */
  shouldInjectFault(name: string): boolean;
}

/** Where the app is in the life cycle of the fault `background`. */
export interface AppState {
  readonly isBackground: boolean;
  /** The time until the app is suspended or killed. It is `Infinity` in the foreground. */
  readonly remainingMillis: number;
}

export interface ClientNode<OptionName extends string = string> extends SimulatedNode<OptionName> {
  readonly id: ClientId;
  /** The notebooks that the client must sync at its start, ascending. */
  readonly notebooks: readonly NotebookId[];
  getAppState(): AppState;
  /** Called when the app leaves or returns to the foreground, or is launched in the background. */
  onAppStateChange?: (state: AppState) => void;
  /** Called under the fault `subscription` when the result of `findQuery(notebook)` has changed. */
  onQueryChange?: (notebook: NotebookId) => void;
  /** Keeps the JSON value `data` for the checks of a `custom` model. It survives crashes. */
  recordEdit(edit: EditId, data: unknown): void;
}

export interface BackendNode<OptionName extends string = string> extends SimulatedNode<OptionName> {
  /** The current members of each notebook, ascending, including clients that start later. */
  readonly members: ReadonlyMap<NotebookId, readonly ClientId[]>;
  /** How often the backend has been restored: an epoch that an operator raises with each restore. */
  readonly restoreCount: number;
  /** Called after `members` has changed. */
  onAccessChange?: (change: AccessChange) => void;
  /** Answers every `fetch` of the clients. An exception fails the `engine_error` oracle. */
  serveHttp(handleRequest: (request: Request) => Response | Promise<Response>): void;
}
