/** The JSON of `POST /sync`: an array of requests, which is answered by an array of `NotebookEdits`. */

import type { RowEdit } from "syncsim";

export interface NotebookEdits {
  notebook: number;
  edits: RowEdit[];
}

export interface SyncRequest extends NotebookEdits {
  /** The length of the client's copy of the log. */
  cursor: number;
}
