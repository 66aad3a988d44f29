/** What an engine declares about itself. Plans and oracles stay within the contract. */

/** Every fault that syncsim can inject. */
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

export type FaultKind = (typeof ALL_FAULTS)[number];

/** `local`: the edit survives a crash of its device. `backend`: it survives the device's loss. */
export type AcknowledgementLevel = "local" | "backend";

/** A length of virtual time, such as `"90s"` or `"1h 30m"`. */
export type Duration = string;

/** A check that a contract may switch off. */
export type CheckName =
  | "own_edit_missing"
  | "read_regressed"
  | "invalid_read"
  | "leaked_state"
  | "late_acknowledgement"
  | "impossible_acknowledgement"
  | "endless_activity"
  | "resumed_acknowledgement";

export interface ConflictPolicy {
  /** Which of two writes to one field wins. The default is `causal`. */
  registers?: "causal" | "wall_clock";
  /** The unit that a conflict replaces. The default is `per_field`. */
  scope?: "per_field" | "per_row" | "server_wins";
  /** The default is `delete_wins`. */
  deletion?: "delete_wins" | "update_wins" | "last_writer_wins";
}

export interface Contract<EditKind extends string = string> {
  /** The default is `ordered`, which `WebSocket` and `fetch` require. */
  transportMode?: "ordered" | "unordered";
  /**
   * The time after which a keepalive closes a silently broken connection. It counts towards
   * `maxConvergenceTime`. The default is `"60s"`.
   */
  transportTimeout?: Duration;
  /**
   * The edit kinds that the engine implements. The default is all of a built-in model's but
   * `readd_tag`, `rewrite_value`, `delete_absent`, `write_edge_case` and `repeat_increment`.
   */
  editKinds?: readonly EditKind[];
  /** The levels at which the engine acknowledges every edit. The default is both. */
  acknowledgementLevels?: readonly AcknowledgementLevel[];
  /** Whether the engine may call `rejectEdit`. The default is false. */
  rejectsEdits?: boolean;
  conflictPolicy?: ConflictPolicy;
  /** The longest time from the last fault until all clients agree. The default is `"10m"`. */
  maxConvergenceTime?: Duration;
  /**
   * How often a minute one timer may send or write once the engine has converged, for each notebook.
   * The default is 90.
   */
  idleBudget?: number;
  /** The faults that the engine claims to survive. The default is `ALL_FAULTS`. */
  survivedFaults?: readonly FaultKind[];
  /** The names passed to `assertSometimes`, so that the report can list unreached ones. */
  sometimesAssertions?: readonly string[];
  /** The names passed to `shouldInjectFault`. */
  faultPoints?: readonly string[];
  /**
   * The longest running time until a client has acknowledged an edit `local`, and until it has
   * written what it shows to its storage. The default is `"2m"`.
   */
  persistenceDelay?: Duration;
  /** Whether a read before settlement may leave out an item that is not loaded. The default is false. */
  partialCache?: boolean;
  /**
   * Whether a client that has restarted still acknowledges `backend` for, or rejects, each edit that
   * it had acknowledged `local`. The default is false.
   */
  resumesAcknowledgements?: boolean;
  /** The checks that are switched off. Every output lists them. The default is none. */
  disabledChecks?: readonly CheckName[];
}

/** Returns every fault kind except `excludedFaults`, for `Contract.survivedFaults`. */
export function excludeFaults(...excludedFaults: FaultKind[]): FaultKind[] {
  const unknownFault = excludedFaults.find((fault) => !ALL_FAULTS.includes(fault));
  if (unknownFault !== undefined) {
    throw new RangeError(
      `unknown fault "${unknownFault}", expected one of ${ALL_FAULTS.join(", ")}`,
    );
  }
  return ALL_FAULTS.filter((fault) => !excludedFaults.includes(fault));
}
