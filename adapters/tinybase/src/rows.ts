/** Maps the row model to one table of a TinyBase store. */

import type { Row, RowEdit } from "syncsim";
import type { Store } from "tinybase";

const TABLE_ID = "rows";
/**
 * Only an insertion writes this cell. TinyBase merges cell by cell, so an update that is concurrent
 * with a deletion leaves a row that has the updated cell alone.
 */
const EXISTS_CELL_ID = "exists";

export function applyEdit(store: Store, edit: RowEdit): void {
  const rowId = String(edit.row);
  if (edit.kind === "insert_row") {
    store.setRow(TABLE_ID, rowId, { ...edit.columns, [EXISTS_CELL_ID]: true });
  } else if (edit.kind === "update_row") {
    store.setCell(TABLE_ID, rowId, edit.column, edit.value);
  } else {
    store.delRow(TABLE_ID, rowId);
  }
}

export function listRows(store: Store): number[] {
  const rowIds = store.getRowIds(TABLE_ID);
  return rowIds.filter((rowId) => store.hasCell(TABLE_ID, rowId, EXISTS_CELL_ID)).map(Number);
}

export function readRow(store: Store, row: number): Row | undefined {
  const { [EXISTS_CELL_ID]: exists, ...columns } = store.getRow(TABLE_ID, String(row));
  return exists ? { columns: columns as Row["columns"] } : undefined;
}
