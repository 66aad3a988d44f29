/** What an engine declares about itself. Plans and oracles stay within the contract. */

import {
  type AcknowledgementLevel,
  ALL_FAULTS,
  type CheckName,
  type ConflictScope,
  type DeletionPolicy,
  type FaultKind,
  type RegisterPolicy,
  type RestorePolicy,
  type TransportMode,
  type UpgradeOrder,
} from "./generated.js";

export { type AcknowledgementLevel, ALL_FAULTS, type CheckName, type FaultKind };

/** A length of virtual time, such as `"90s"` or `"1h 30m"`. */
export type Duration = string;

export interface ConflictPolicy {
  /** Which of two writes to one field wins. The default is `causal`. */
  registers?: RegisterPolicy;
  /** The unit that a conflict replaces. The default is `per_field`. */
  scope?: ConflictScope;
  /** The default is `delete_wins`. */
  deletion?: DeletionPolicy;
}

/** A process of the backend, on a device of its own. */
export interface Service {
  /** The host name by which other processes reach it. */
  name: string;
  /** Whether some plans may leave it out. The default is false. */
  isOptional?: boolean;
}

/** A version of the engine that some devices still run. */
export interface PreviousVersion {
  /** The fields of items that it neither edits nor shows. The default is none. */
  missingFields?: readonly string[];
  /** Further edit kinds that it does not know. The default is none. */
  missingEditKinds?: readonly string[];
}

export interface Contract<EditKind extends string = string> {
  /** Whether the connections of `node.connect` deliver in order. The default is `ordered`. */
  transportMode?: TransportMode;
  /**
   * The time after which a keepalive closes a silently broken connection. It counts towards
   * `maxConvergenceTime`. The default is `"60s"`.
   */
  transportTimeout?: Duration;
  /**
   * The edit kinds that the engine implements. The default is all of a built-in model's but
   * `readd_tag`, `rewrite_value`, `delete_absent`, `write_edge_case`, `write_nul`,
   * `repeat_increment` and `recreate_item`.
   */
  editKinds?: readonly EditKind[];
  /** Edit kinds in addition to `editKinds` or its default, such as `recreate_item`. */
  optionalEditKinds?: readonly EditKind[];
  /** The levels at which the engine acknowledges every edit. The default is both. */
  acknowledgementLevels?: readonly AcknowledgementLevel[];
  /** Whether the engine may call `rejectEdit`. The default is false. */
  rejectsEdits?: boolean;
  conflictPolicy?: ConflictPolicy;
  /**
   * Whether two runs of text that are typed concurrently at one position each stay in one piece. The
   * default is false.
   */
  forbidsInterleaving?: boolean;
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
  /** The backend's processes, the main one first. The default is one without a name. */
  services?: readonly Service[];
  /** The versions that devices may still run, the most recent first. The default is none. */
  previousVersions?: readonly PreviousVersion[];
  /** The default is `backend_first`. */
  upgradeOrder?: UpgradeOrder;
  /** The most processes that the fault `tab` runs on one client's device. The default is 3. */
  maxClientProcessCount?: number;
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
  /**
   * Whether a process may exit after a storage error or an eviction. It is then restarted. The
   * default is false.
   */
  exitsOnStorageError?: boolean;
  /** Which edits survive the fault `backend_restore`. The default is `reupload`. */
  restorePolicy?: RestorePolicy;
  /** Whether a client receives values only from notebooks that it may read. The default is false. */
  isolatesNotebooks?: boolean;
  /** Whether a client shows no item of a notebook that it has left. The default is false. */
  hidesRevokedNotebooks?: boolean;
  /** The checks that are switched off. Every output lists them. The default is none. */
  disabledChecks?: readonly CheckName[];
}

/** Returns every fault kind except `excludedFaults`, for `Contract.survivedFaults`. */
export function excludeFaults(...excludedFaults: FaultKind[]): FaultKind[] {
  const unknownFault = excludedFaults.find((fault) => !ALL_FAULTS.some((known) => known === fault));
  if (unknownFault !== undefined) {
    throw new RangeError(
      `unknown fault "${unknownFault}", expected one of ${ALL_FAULTS.join(", ")}`,
    );
  }
  return ALL_FAULTS.filter((fault) => !excludedFaults.includes(fault));
}

/** Like `excludeFaults`, for an engine option with a comma-separated list, which may be empty. */
export function excludeListedFaults(list: string): FaultKind[] {
  return excludeFaults(...(list.split(",").filter(Boolean) as FaultKind[]));
}
