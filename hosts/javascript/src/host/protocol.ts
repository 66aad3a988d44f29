/** The messages of the stdio protocol, as docs/stdio-protocol.md defines them. */

import type { AcknowledgementLevel } from "../contract.js";
import type { ClientId, EditId, EditRecord, ItemId, NotebookId } from "../models.js";
import type { CloseReason, NodeId } from "../node.js";

export const PROTOCOL_VERSION = 1;
/** The exit status that says that this machine cannot run the build. */
export const INCOMPATIBLE_HOST_STATUS = 78;

export type Base64 = string;

/** The fields of every request that is addressed to a node. */
export interface Frame {
  node: NodeId;
  monotonic_micros: number;
  wall_clock_micros: number;
  is_online: boolean;
  random: number;
}

export interface StoredData {
  values: Record<string, Base64>;
  files: Record<string, Base64>;
}

export type StartRequest =
  | ({ type: "start_client"; notebooks: NotebookId[] } & StoredData)
  | ({ type: "start_backend"; members: Record<string, ClientId[]> } & StoredData);

export type ConnectionEvent =
  | { type: "connection_opened"; connection: number; peer: NodeId }
  | { type: "connection_closed"; connection: number; reason: CloseReason }
  | { type: "message"; connection: number; payload: Base64 };

export type NodeEvent =
  | ConnectionEvent
  | { type: "timer"; timer: number }
  | { type: "sync_completed"; sync: number }
  | { type: "connectivity_changed" };

export interface EditRequest {
  type: "apply_edit";
  notebook: NotebookId;
  edit: EditId;
  kind: string;
  arguments: Record<string, unknown>;
}

export type ReadRequest =
  | { type: "list_items"; notebook: NotebookId }
  | { type: "read_item"; notebook: NotebookId; item: ItemId }
  | { type: "read_notebook"; notebook: NotebookId };

export type NodeRequest = Frame & (StartRequest | NodeEvent | EditRequest | ReadRequest);

export interface ConfigureRequest {
  type: "configure";
  protocol_version: number;
  options: Record<string, string>;
}

export interface CheckRequest {
  type: "check";
  oracle: "durability" | "model";
  state: unknown;
  edits: EditRecord[];
}

export type Request = { id: number } & (ConfigureRequest | CheckRequest | NodeRequest);

export type SyncScope = "all" | "values" | { file: string };

export type Effect =
  | { type: "set_timer"; timer: number; name: string; delay_micros: number }
  | { type: "cancel_timer"; timer: number }
  | { type: "connect"; connection: number; peer: NodeId }
  | { type: "send"; connection: number; payload: Base64 }
  | { type: "close"; connection: number }
  | { type: "write_batch"; entries: [string, Base64 | null][] }
  | { type: "write_file"; name: string; offset: number; data: Base64 }
  | { type: "set_file_length"; name: string; length: number }
  | { type: "rename_file"; from: string; to: string }
  | { type: "delete_file"; name: string }
  | { type: "start_sync"; sync: number; scope: SyncScope }
  | { type: "sync_blocking"; scope: SyncScope }
  | { type: "acknowledge_edit"; edit: EditId; level: AcknowledgementLevel }
  | { type: "reject_edit" | "report_queued_edit"; edit: EditId }
  | { type: "report_loading"; is_loading: boolean }
  | { type: "defer_operation"; description: string }
  | { type: "complete_operation" }
  | { type: "record_edit"; edit: EditId; data: unknown }
  | { type: "assert_always" | "assert_sometimes"; name: string; condition: boolean }
  | { type: "log"; message: string };

export interface Failure {
  kind: string;
  message: string;
  details: string[];
  /** True if the engine used something that cannot be simulated. */
  is_unsupported: boolean;
}

export interface Response {
  id: number;
  effects?: Effect[];
  result?: unknown;
  error?: Failure | undefined;
  fault_point?: string;
}
