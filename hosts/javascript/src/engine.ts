/** The definition of an engine: its contract and how its nodes start. */

import type { Contract } from "./contract.js";
import type { Invariant } from "./invariants.js";
import type {
  CustomEdit,
  EditRecord,
  ItemId,
  Note,
  NotebookId,
  NoteEdit,
  NoteEditKind,
  Row,
  RowEdit,
  RowEditKind,
  Violation,
} from "./models.js";
import type { AccessChange, BackendNode, ClientNode, EngineOptions } from "./node.js";
import type { RichTextEdit, RichTextItem, Schema, SchemaEdit, SchemaItem } from "./schema.js";

type Awaitable<Value> = Value | Promise<Value>;

/**
 * A read returns what the user would see now. It may wait for timers, storage and locks, but not for
 * the network: meanwhile the client gets no message, edit or other read.
 */
interface ClientBase {
  /**
   * Whether `applyEdit` may wait as a read does. The edit must then be visible when its promise
   * resolves. Otherwise it must be visible before `applyEdit` first waits.
   */
  editsMayWait?: boolean;
  /**
   * Joins or leaves a notebook, under the faults `grant` and `revoke`. A notebook that the client joins
   * may be read and edited as soon as this first waits.
   */
  changeAccess?(change: AccessChange): Awaitable<void>;
}

/** A running client of a built-in model. */
export interface Client<Edit, Item> extends ClientBase {
  /** Applies a user's edit. Acknowledge it, now or later, with `ClientNode.acknowledgeEdit`. */
  applyEdit(notebook: NotebookId, edit: Edit): Awaitable<void>;
  /** Returns the IDs of the visible notes or rows, in any order. */
  listItems(notebook: NotebookId): Awaitable<Iterable<ItemId>>;
  /** Returns `undefined` for an item that is unknown or deleted. */
  readItem(notebook: NotebookId, item: ItemId): Awaitable<Item | undefined>;
}

export type NotebookClient = Client<NoteEdit, Note>;
export type RowClient = Client<RowEdit, Row>;
export type SchemaClient = Client<SchemaEdit, SchemaItem>;
export type RichTextClient = Client<RichTextEdit, RichTextItem>;

/** A running client of the `custom` model. */
export interface CustomClient<
  EditKind extends string = string,
  State = unknown,
> extends ClientBase {
  applyEdit(notebook: NotebookId, edit: CustomEdit<EditKind>): Awaitable<void>;
  /** Returns a JSON value. Clients are compared by it; the order of object keys is ignored. */
  readState(notebook: NotebookId): Awaitable<State>;
}

interface EngineBase<OptionName extends string, EditKind extends string, RunningClient> {
  /** The name in reports. */
  name: string;
  /** The names and default values of the engine options. Any other option is an error. */
  options?: EngineOptions<OptionName>;
  contract?: Contract<EditKind> | ((options: EngineOptions<OptionName>) => Contract<EditKind>);
  /** The engine's own invariants over what nodes expose. Each key is a failure kind. */
  invariants?: Record<string, Invariant>;
  /**
   * Starts a client from its storage: at first, and after every crash. Until the promise resolves,
   * the client's state is empty and its edits are queued.
   */
  startClient(node: ClientNode<NoInfer<OptionName>>): Awaitable<RunningClient>;
  /** Starts the backend from its storage, unless package.json names its module in `syncsim.backend`. */
  startBackend?(node: BackendNode<NoInfer<OptionName>>): Awaitable<void>;
}

export interface NotebookEngine<OptionName extends string = string> extends EngineBase<
  OptionName,
  NoteEditKind,
  NotebookClient
> {
  model: "notebook";
}

export interface RowEngine<OptionName extends string = string> extends EngineBase<
  OptionName,
  RowEditKind,
  RowClient
> {
  model: "rows";
}

/** An engine with its own collections, which gets every check. */
export interface SchemaEngine<OptionName extends string = string> extends EngineBase<
  OptionName,
  string,
  SchemaClient
> {
  model: "schema";
  schema: Schema;
}

/** Like `SchemaEngine`, with marks and undo for each text. */
export interface RichTextEngine<OptionName extends string = string> extends EngineBase<
  OptionName,
  string,
  RichTextClient
> {
  model: "rich_text";
  schema: Schema;
}

/** Judges the state that all clients of a notebook agreed on. `edits` are in the order made. */
export type Check<State, Data> = (state: State, edits: EditRecord<Data>[]) => Violation | undefined;

/** An engine with its own edits. Without a check, every output says "convergence only". */
export interface CustomEngine<
  OptionName extends string = string,
  State = unknown,
  Data = unknown,
> extends EngineBase<OptionName, string, CustomClient<string, State>> {
  model: "custom";
  /** The `durability` oracle: is every required edit present or superseded? */
  checkDurability?: Check<State, Data>;
  /** The `model` oracle: can the edits explain the state? */
  checkState?: Check<State, Data>;
}

export type Engine<OptionName extends string = string, State = unknown, Data = unknown> =
  | NotebookEngine<OptionName>
  | RowEngine<OptionName>
  | SchemaEngine<OptionName>
  | RichTextEngine<OptionName>
  | CustomEngine<OptionName, State, Data>;

/** A project that is only a service of a `syncsim.toml`, whose client project has the model. */
export type ServiceProject<OptionName extends string = string> = Pick<
  EngineBase<OptionName, never, never>,
  "contract" | "name" | "options" | "startBackend"
>;

/** Like `defineEngine`, for a project without clients. */
export function defineService<OptionName extends string = never>(
  service: ServiceProject<OptionName>,
): Engine<OptionName> {
  function startClient(): never {
    throw new TypeError(`${service.name} has no client; name it in [[services]] of a syncsim.toml`);
  }
  return { ...service, model: "rows", startClient };
}

/** Type-checks the definition. The result must be the default export of the entry module. */
export function defineEngine<OptionName extends string = never, State = unknown, Data = unknown>(
  engine: Engine<OptionName, State, Data>,
): Engine<OptionName, State, Data> {
  return engine;
}
