/**
 * Generated from the Rust declarations. To update it, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-stdio --test typescript_protocol`.
 */

import type * as Core from "../generated.js";

/** An engine's project also checks this file, and may lack Node's types. */
type Buffer = typeof globalThis extends { Buffer: { isBuffer(value: unknown): value is infer Type } } ? Type : Uint8Array;
/** A string stands for its UTF-8 encoding. */
export type Payload = Uint8Array | string;
export type NodeName = number | "backend";

export const PROTOCOL_VERSION = 1;

export const INCOMPATIBLE_HOST_STATUS = 78;

export type Frame = { node: NodeName; process?: string; monotonic_micros: number; wall_clock_micros: number; is_online: boolean; random: number };

export type StoredData = { services: string[]; version_age: number; values: Record<string, Buffer>; files: Record<string, Buffer> };

export type Request =
  | { type: "configure"; protocol_version: number; options: Record<string, string>; shares_code?: boolean | null }
  | { type: "start_client"; notebooks: number[] } & StoredData
  | { type: "start_backend"; members: Record<string, number[]>; restore_count: number } & StoredData
  | { type: "connection_opened"; connection: number; peer: NodeName }
  | { type: "connection_closed"; connection: number; reason: Core.CloseReason }
  | { type: "message"; connection: number; peer: NodeName; payload: Buffer }
  | { type: "error_response"; connection: number; status: number }
  | { type: "access_changed"; client: number; notebook: number; is_member: boolean }
  | { type: "stream_accepted"; stream: number; peer: NodeName; port: number }
  | { type: "stream_connected"; stream: number }
  | { type: "stream_data"; stream: number } & StreamData
  | { type: "stream_drained"; stream: number }
  | { type: "stream_failed"; stream: number; errno: number } & StreamData
  | { type: "timer"; timer: number }
  | { type: "sync_completed"; sync: number }
  | { type: "sync_failed"; sync: number; errno: number }
  | { type: "storage_evicted" }
  | { type: "notification"; payload: Buffer }
  | { type: "lock_released" }
  | { type: "connectivity_changed" }
  | { type: "app_state_changed"; is_background: boolean; remaining_micros: number }
  | { type: "query_changed"; notebook: number }
  | { type: "check"; oracle: Check; notebook: number; state: unknown; edits: EditSummary[] }
  | { type: "report_state" }
  | { type: "check_invariant"; name: string; system: unknown }
  | { type: "locate_schema" }
  | { type: "take_coverage" }
  | { type: "take_profile" }
  | { type: "open_inspector" }
  | { type: "wait_for_debugger" }
  | ClientRequest;

export type Check =
  | "durability"
  | "model";

export type EditSummary = { id: number; kind: string; client: number; requirement: string; acknowledgement: Core.AcknowledgementLevel | null; data: unknown };

export type FaultDecision = { inject: boolean };

export type Response = { id: number; effects?: Effect[]; result?: unknown; error?: Failure | null; fault_point?: string | null; call?: Call | null; is_partial?: boolean };

export type Failure = { kind: string; message: string; details?: string[]; is_unsupported?: boolean };

export type Scope =
  | "all"
  | "values"
  | { file: string };

export type Effect =
  | { type: "set_timer"; timer: number; name: string; delay_micros: number }
  | { type: "cancel_timer"; timer: number }
  | { type: "connect"; connection: number; peer: NodeName; service?: string | null }
  | { type: "send"; connection: number; payload: Payload }
  | { type: "close"; connection: number }
  | { type: "listen"; port: number }
  | { type: "connect_stream"; stream: number; peer: NodeName; service?: string | null; port: number }
  | { type: "write_stream"; stream: number; data: Payload }
  | { type: "pause_stream"; stream: number }
  | { type: "set_stream_keepalive"; stream: number; timeout_micros: number }
  | { type: "shut_down_stream"; stream: number }
  | { type: "close_stream"; stream: number }
  | { type: "reset_stream"; stream: number }
  | { type: "write_batch"; entries: [string, Payload | null][] }
  | { type: "write_file"; name: string; offset?: number | null; data: Payload }
  | { type: "set_file_length"; name: string; length: number }
  | { type: "start_sync"; sync: number; scope?: Scope }
  | { type: "sync_blocking"; scope?: Scope }
  | { type: "notify_processes"; payload: Payload }
  | { type: "exit_process" }
  | { type: "restart_process" }
  | { type: "defer_operation"; description: string }
  | { type: "record_edit"; edit: number; data: unknown }
  | { type: "log"; message: string }
  | { type: "acknowledge_edit"; edit: number; level: Core.AcknowledgementLevel }
  | { type: "reject_edit"; edit: number }
  | { type: "report_queued_edit"; edit: number }
  | { type: "report_loading"; is_loading: boolean }
  | { type: "assert_always"; name: string; condition: boolean }
  | { type: "assert_sometimes"; name: string; condition: boolean }
  | { type: "report_sync_status"; status: Core.SyncStatus }
  | { type: "report_missing_api"; message: string }
  | { type: "complete_operation" }
  | { type: "close_listener"; port: number }
  | { type: "watch_locks" }
  | { type: "report_lock_use"; is_using_lock: boolean }
  | { type: "report_shared_memory_read" }
  | { type: "delete_file"; name: string }
  | { type: "rename_file"; from: string; to: string };

export type Configuration = { protocol_version: number; name: string; model: ModelName; contract?: Record<string, unknown>; checks?: Check[]; invariants?: string[]; reports_state?: boolean; locates_schema?: boolean; answers_stack_requests?: boolean; reads_storage_by_calls?: boolean; uses_binary_messages?: boolean };

export type ModelName =
  | "notebook"
  | "rows"
  | "schema"
  | "custom"
  | "rich_text";

export type Finding = { kind: string; message: string; edit?: number | null };

export type Call =
  | { type: "get_value"; key: string }
  | { type: "scan_values"; prefix: string }
  | { type: "write_batch"; entries: [string, Payload | null][] }
  | { type: "write_file"; name: string; offset?: number | null; data: Payload }
  | { type: "set_file_length"; name: string; length: number }
  | { type: "rename_file"; from: string; to: string }
  | { type: "delete_file"; name: string }
  | { type: "sync_blocking"; scope?: Scope }
  | { type: "read_file"; name: string }
  | { type: "open_path"; path: string; access: Access; mode: OpenMode }
  | { type: "close_handle"; handle: number }
  | { type: "get_handle_metadata"; handle: number }
  | { type: "get_file_times"; inode: number }
  | { type: "set_file_times"; handle: number; access_micros: number; modification_micros: number }
  | { type: "set_file_permissions"; handle: number; permissions: number }
  | { type: "read_handle"; handle: number; offset: number; max_length: number }
  | { type: "write_handle"; handle: number; offset?: number | null; data: Payload }
  | { type: "set_handle_length"; handle: number; length: number }
  | { type: "start_handle_sync"; handle: number; sync: number; range?: ByteRange | null }
  | { type: "sync_handle_blocking"; handle: number; range?: ByteRange | null }
  | { type: "set_lock"; handle: number; start: number; end?: number | null; mode?: LockMode | null }
  | { type: "resume_stream"; stream: number }
  | { type: "count_unsent_bytes"; stream: number }
  | { type: "use_overlay"; call: Call; assets?: AssetPaths | null }
  | { type: "allocate_serial_number" }
  | { type: "list_read_only_members" }
  | { type: "find_query"; notebook: number }
  | { type: "get_device_session" }
  | { type: "list_files" }
  | { type: "create_directory"; path: string }
  | { type: "remove_directory"; path: string }
  | { type: "remove_file"; path: string }
  | { type: "rename_path"; from: string; to: string }
  | { type: "list_directory"; path: string }
  | { type: "get_path_metadata"; path: string };

export type AssetPaths = { files: string[]; directories: string[] };

export type CallAnswer = { result: CallResult; errno?: number | null };

export type CallResult =
  | unknown
  | Buffer
  | [string, Buffer][]
  | StreamData;

export type Metadata = { inode: number; is_directory: boolean; is_linked: boolean; length: number };

export type FileTimes = { access_micros: number; modification_micros: number; change_micros: number; permissions?: number | null };

export type StreamData = { data: Buffer; is_ended: boolean };

export type ByteRange = { start: number; end: number };

export type ClientRequest =
  | { type: "apply_edit"; notebook: number; edit: number; kind: string; arguments: unknown }
  | { type: "list_items"; notebook: number }
  | { type: "read_item"; notebook: number; item: number }
  | { type: "read_notebook"; notebook: number };

export type Access =
  | "read"
  | "write"
  | "read_write";

export type OpenMode =
  | "existing"
  | "create"
  | "create_new"
  | "create_or_truncate";

export type LockMode =
  | "shared"
  | "exclusive";

export const MARKER = 255;

export const HEADER_BYTES = 5;

export const JSON_TAG = 0;

export const NULL_TAG = 1;

export const JSON_EFFECT_TAG = 2;

export const END_TAG = 3;
