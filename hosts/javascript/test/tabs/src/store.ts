/** A grow-only set of rows, which each store keeps as one value that the tabs of a device share. */

import type { Row } from "syncsim";

export type Rows = Record<string, Row>;

/** Adds `rows` durably, and returns all stored rows. */
export type MergeRows = (rows: Rows) => Promise<Rows>;

export const hasNewRows = (stored: Rows, rows: Rows) =>
  Object.keys(rows).some((id) => !(id in stored));
