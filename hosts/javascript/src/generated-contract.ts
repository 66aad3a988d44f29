/**
 * Generated from the Rust declarations. To update it, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-stdio --test typescript_protocol`.
 */

import type * as Core from "./generated.js";

/** A length of virtual time, such as `"90s"` or `"1h 30m"`. */
export type Duration = string;

/** The guarantees that an engine gives and the environment that it needs. */
export interface Contract<EditKind extends string = string> {
  /** The delivery guarantees that the engine needs. The default is `"ordered"`. */
  transportMode?: Core.TransportMode;
  /**
   * The time after which the transport's keepalive reports a silently broken connection as
   * closed. An end that sends learns of it within 60 s. Both count towards `maxConvergenceTime`.
   * The default is `"1m"`.
   */
  transportTimeout?: Duration;
  /**
   * The edit kinds that the engine implements. The default is those of the model that are not
   * optional.
   */
  editKinds?: readonly EditKind[];
  /**
   * The levels at which the engine acknowledges every edit that it does not reject. The default
   * is `["local","backend"]`.
   */
  acknowledgementLevels?: readonly Core.AcknowledgementLevel[];
  /** Whether the engine may reject edits. The default is `false`. */
  rejectsEdits?: boolean;
  /**
   * Which outcomes of concurrent edits are right. A schema declares it for each collection
   * instead.
   */
  conflictPolicy?: ConflictPolicy;
  /**
   * Whether two runs of text that are typed concurrently at one position each stay in one piece.
   * The default is `false`.
   */
  forbidsInterleaving?: boolean;
  /** The longest time from the last fault until all clients agree. The default is `"10m"`. */
  maxConvergenceTime?: Duration;
  /**
   * How often a minute one timer may send or write once the engine has converged, for each
   * notebook of a client and each membership of the backend. A timer that no edit has started and
   * that leads to no write may do so ten times as often. The default is `90`.
   */
  idleBudget?: number;
  /**
   * The faults that the engine claims to survive. No other fault is generated. The default is
   * `ALL_FAULTS`.
   */
  survivedFaults?: readonly Core.FaultKind[];
  /**
   * The names passed to `assertSometimes`, so that unreached ones can be listed. The default is
   * `[]`.
   */
  sometimesAssertions?: readonly string[];
  /** The names passed to `shouldInjectFault`. Plans enable only these. The default is `[]`. */
  faultPoints?: readonly string[];
  /**
   * The backend's processes, the main one first. Without any, it has one process without a name.
   * The default is `[]`.
   */
  services?: readonly Service[];
  /** The versions that devices may still run, the most recent first. The default is `[]`. */
  previousVersions?: readonly PreviousVersion[];
  /** Whether a client may get a version before the backend. The default is `"backend_first"`. */
  upgradeOrder?: Core.UpgradeOrder;
  /** The most processes that the fault `tab` runs on one client's device. The default is `3`. */
  maxClientProcessCount?: number;
  /**
   * The longest running time until a client has acknowledged an edit `local`, and until it has
   * written what it shows to its storage. The default is `"2m"`.
   */
  persistenceDelay?: Duration;
  /**
   * Whether a client may leave out an item that it has not loaded from a read before settlement.
   * The default is `false`.
   */
  partialCache?: boolean;
  /** The checks that are switched off. Every output lists them. The default is `[]`. */
  disabledChecks?: readonly Core.CheckName[];
  /**
   * Whether a client that has restarted still acknowledges `backend` for, or rejects, each edit
   * that it had acknowledged `local`. For that it must store the IDs of edits. The default is
   * `false`.
   */
  resumesAcknowledgements?: boolean;
  /**
   * Which edits survive a restore of the backend, if `survivedFaults` has that fault. The default
   * is `"reupload"`.
   */
  restorePolicy?: Core.RestorePolicy;
  /**
   * Whether a client receives values only from notebooks that it may read. The default is
   * `false`.
   */
  isolatesNotebooks?: boolean;
  /**
   * Whether a client shows no item of a notebook that it has left. It is then read there too. The
   * default is `false`.
   */
  hidesRevokedNotebooks?: boolean;
  /**
   * Whether a process may exit after a storage error or an eviction. It is then restarted. The
   * default is `false`.
   */
  exitsOnStorageError?: boolean;
  /** Edit kinds in addition to `editKinds` or its default, such as `recreate_item`. */
  optionalEditKinds?: readonly EditKind[];
}

/** How the engine resolves concurrent edits. */
export interface ConflictPolicy {
  /** Which write of a register wins. The default is `"causal"`. */
  registers?: Core.RegisterPolicy;
  /** The unit in which writes conflict. The default is `"per_field"`. */
  scope?: Core.ConflictScope;
  /** What wins between a deletion and a concurrent update. The default is `"delete_wins"`. */
  deletion?: Core.DeletionPolicy;
}

/** A process of the backend, on a device of its own. */
export interface Service {
  /** The host name by which other processes reach it. */
  name: string;
  /**
   * Whether the backend also works without it. Some plans then have no optional service. The
   * default is `false`.
   */
  isOptional?: boolean;
}

/** A version of the engine that some devices still run. */
export interface PreviousVersion {
  /**
   * The fields of items that it neither edits nor shows, for a schema as `COLLECTION.FIELD`. It
   * reads them as empty. The default is `[]`.
   */
  missingFields?: readonly string[];
  /** The names of further edit kinds that it does not know. The default is `[]`. */
  missingEditKinds?: readonly string[];
}
