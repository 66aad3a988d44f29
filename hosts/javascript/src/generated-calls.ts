/**
 * Generated from the Rust declarations. To update it, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-stdio --test typescript_protocol`.
 */

import type * as Core from "./generated.js";
import type { Call, Effect } from "./host/messages.js";

/**
 * Selects the items of a notebook that a client replicates. An item of `collection` matches if its
 * register `field` starts with one of `prefixes`. Every item of another collection matches.
 */
export interface Query {
  readonly collection: string;
  readonly field: string;
  readonly prefixes: readonly string[];
}

/** The calls that every node can make. */
export interface DeclaredCalls {
  /** Promises that the edit is durable at `level`. Repeating it has no further effect. */
  acknowledgeEdit(edit: number, level: Core.AcknowledgementLevel): void;
  /** Promises that the edit will be absent. The contract must set `rejectsEdits`. */
  rejectEdit(edit: number): void;
  /** Fails the `engine_error` oracle if `condition` is false. */
  assertAlways(name: string, condition: boolean): void;
  /**
   * Counts in the campaign's coverage how often `condition` held. An assertion that never held is
   * listed if the contract declares it.
   */
  assertSometimes(name: string, condition: boolean): void;
  /**
   * Reports the status that a client's process shows from now on. It must not be `synced` while
   * an edit of that process is unconfirmed, and must not stay `syncing` after settlement. A
   * backend's is ignored.
   */
  reportSyncStatus(status: Core.SyncStatus): void;
  /**
   * Returns 0, 1, 2 and so on for this device, across its crashes, wipes and restores. No real
   * device has such a counter. It stands in for a random ID that is too short to be unique in
   * every execution of a campaign.
   */
  allocateSerialNumber(): number;
  /**
   * Returns each client with each notebook that it may only read, ascending. It is the same on
   * every node and in the whole execution, and empty unless the contract declares the fault
   * `read_only_member`.
   */
  listReadOnlyMembers(): [number, number][];
  /**
   * Returns the query that selects this client's items of `notebook` now, or nothing if it
   * subscribes to all of them. Only a client whose contract declares the fault `subscription` can
   * have one.
   */
  findQuery(notebook: number): Query | null;
}

interface CallTarget {
  emitEffect(effect: Effect): void;
  runQuery(call: Call): unknown;
}

export function createDeclaredCalls(target: CallTarget): DeclaredCalls {
  return {
    acknowledgeEdit: (edit: number, level: Core.AcknowledgementLevel) => target.emitEffect({ type: "acknowledge_edit", edit: edit, level: level }),
    rejectEdit: (edit: number) => target.emitEffect({ type: "reject_edit", edit: edit }),
    assertAlways: (name: string, condition: boolean) => target.emitEffect({ type: "assert_always", name: name, condition: Boolean(condition) }),
    assertSometimes: (name: string, condition: boolean) => target.emitEffect({ type: "assert_sometimes", name: name, condition: Boolean(condition) }),
    reportSyncStatus: (status: Core.SyncStatus) => target.emitEffect({ type: "report_sync_status", status: status }),
    allocateSerialNumber: () => target.runQuery({ type: "allocate_serial_number" }) as number,
    listReadOnlyMembers: () => target.runQuery({ type: "list_read_only_members" }) as [number, number][],
    findQuery: (notebook: number) => target.runQuery({ type: "find_query", notebook: notebook }) as Query | null,
  };
}
