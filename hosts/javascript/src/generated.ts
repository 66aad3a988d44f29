/**
 * Generated from the Rust types. To update it, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-runner --test typescript_types`.
 */

/** The faults that an engine survives by default. */
export const ALL_FAULTS = [
  "message_loss",
  "message_duplication",
  "message_reordering",
  "offline",
  "connection_reset",
  "half_open_connection",
  "client_crash",
  "backend_crash",
  "torn_write",
  "suspension",
  "late_join",
  "wipe",
  "restore",
  "clock_offset",
  "clock_drift",
  "clock_jump",
] as const;

/** A fault that syncsim can inject. */
export type FaultKind =
  | "message_loss"
  | "message_duplication"
  | "message_reordering"
  | "offline"
  | "connection_reset"
  | "half_open_connection"
  | "client_crash"
  | "backend_crash"
  | "torn_write"
  | "suspension"
  | "late_join"
  | "wipe"
  | "restore"
  | "clock_offset"
  | "clock_drift"
  | "clock_jump"
  | "grant"
  | "revoke"
  | "backend_restore"
  | "error_response"
  | "upgrade"
  | "service_crash"
  | "storage_error"
  | "eviction"
  | "tab"
  | "permanent_error"
  | "stale_response"
  | "altered_response"
  | "read_only_member"
  | "delayed_write_loss"
  | "background"
  | "subscription"
  | "bandwidth_limit"
  | "thread_pause"
  | "device_clone";

/** `local`: the edit survives a crash of its device. `backend`: it survives the device's loss. */
export type AcknowledgementLevel =
  | "local"
  | "backend";

/** A check that a contract may switch off. */
export type CheckName =
  | "own_edit_missing"
  | "read_regressed"
  | "invalid_read"
  | "leaked_state"
  | "late_acknowledgement"
  | "impossible_acknowledgement"
  | "endless_activity"
  | "resumed_acknowledgement"
  | "isolation"
  | "interleaved_text"
  | "sync_status";

/** Whether a connection delivers in order. */
export type TransportMode =
  | "unordered"
  | "ordered";

/** Which of two writes to one field wins. */
export type RegisterPolicy =
  | "causal"
  | "wall_clock";

/** The unit that a conflict replaces. */
export type ConflictScope =
  | "per_field"
  | "per_row"
  | "server_wins";

/** What a concurrent update does to a deletion. */
export type DeletionPolicy =
  | "delete_wins"
  | "update_wins"
  | "last_writer_wins";

/** Whether a client may get a version before the backend. */
export type UpgradeOrder =
  | "backend_first"
  | "any";

/** What clients do when the backend has lost edits in a restore. */
export type RestorePolicy =
  | "reupload"
  | "reset";

/** Why a connection ended. */
export type CloseReason =
  | "unreachable"
  | "closed_by_peer"
  | "reset"
  | "timed_out";

/** What a client tells its user about its synchronization. */
export type SyncStatus =
  | "syncing"
  | "synced";

/** A column of a row. */
export type ColumnName =
  | "name"
  | "status"
  | "owner"
  | "comment";

/** The values of `Contract.editKinds` in the `notebook` model. */
export type NoteEditKind =
  | "create_note"
  | "delete_note"
  | "move_note"
  | "set_title"
  | "set_tag"
  | "increment_counter"
  | "insert_text"
  | "delete_text"
  | "delete_absent"
  | "readd_tag"
  | "recreate_item"
  | "repeat_increment"
  | "rewrite_value"
  | "write_edge_case"
  | "write_nul";

/** A `NoteEdit` without its ID. */
export type NoteEditContent =
  | { kind: "create_note"; note: number; title: string }
  | { kind: "delete_note"; note: number }
  | { kind: "move_note"; note: number; parent: number | null }
  | { kind: "set_title"; note: number; title: string }
  | { kind: "add_tag"; note: number; tag: string }
  | { kind: "remove_tag"; note: number; tag: string }
  | { kind: "increment_counter"; note: number; amount: number }
  | { kind: "insert_text"; note: number; offset: number; text: string }
  | { kind: "delete_text"; note: number; start: number; end: number };

/** The values of `Contract.editKinds` in the `rows` model. */
export type RowEditKind =
  | "insert_row"
  | "update_row"
  | "delete_row"
  | "delete_absent"
  | "recreate_item"
  | "rewrite_value"
  | "write_edge_case"
  | "write_nul";

/** A `RowEdit` without its ID. */
export type RowEditContent =
  | { kind: "insert_row"; row: number; columns: Record<ColumnName, string> }
  | { kind: "update_row"; row: number; column: ColumnName; value: string }
  | { kind: "delete_row"; row: number };
