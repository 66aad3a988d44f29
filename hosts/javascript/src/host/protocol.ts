/** The messages of the stdio protocol, grouped by the module that handles them. */

import type * as Messages from "./messages.js";

export * from "./messages.js";

type RequestOf<Type> = Extract<Messages.Request, { type: Type }>;

export type StartRequest = RequestOf<"start_client" | "start_backend">;
export type ConnectionEvent = RequestOf<
  "connection_opened" | "connection_closed" | "message" | "error_response"
>;
export type StreamEvent = RequestOf<`stream_${string}`>;
export type AccessRequest = RequestOf<"access_changed">;
export type EditRequest = RequestOf<"apply_edit">;
export type ReadRequest = RequestOf<"list_items" | "read_item" | "read_notebook">;
export type ConfigureRequest = RequestOf<"configure">;
export type CheckRequest = RequestOf<"check" | "check_invariant" | "locate_schema">;
type QueryRequest =
  | ConfigureRequest
  | CheckRequest
  | RequestOf<"take_coverage" | "take_profile" | "open_inspector" | "wait_for_debugger">;
export type NodeRequest = Messages.Frame & Exclude<Messages.Request, QueryRequest>;

/** One line from the runner. */
export type Envelope = { id: number } & (QueryRequest | NodeRequest);
