/** An engine's own invariants over the backend and all clients. */

import type { AcknowledgementLevel } from "./generated.js";
import type { ClientId, EditId, NotebookId } from "./models.js";

/** How far an edit has come. */
export interface EditStatus {
  id: EditId;
  client: ClientId;
  notebook: NotebookId;
  /** The highest level at which the edit was acknowledged. */
  acknowledgement: AcknowledgementLevel | null;
  isRejected: boolean;
}

/**
 * What each process exposed with `exposeState` at one instant, or `null` if it exposed nothing. A
 * process that is stopped, suspended or waiting for a read or a blocking sync is left out.
 */
export interface SystemState {
  /** Whether all faults have ended and the clients have had the time to converge. */
  isSettled: boolean;
  /** The state of the backend's main process, or `null` if that is left out. */
  backend: unknown;
  /** The state of each other service, by its name. */
  services: Record<string, unknown>;
  clients: { client: ClientId; state: unknown }[];
  /** The edits so far, in the order in which they were made. */
  edits: EditStatus[];
}

/** Returns a message if `system` violates the invariant. */
export type Invariant = (system: SystemState) => string | undefined;
