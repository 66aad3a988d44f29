/** The edits and the visible state of each model. */

import type {
  AcknowledgementLevel,
  ColumnName,
  NoteEditContent,
  RowEditContent,
} from "./generated.js";

export type { ColumnName, NoteEditKind, RowEditKind } from "./generated.js";

export type ClientId = number;
export type NotebookId = number;
export type EditId = number;
/** A note or a row. */
export type ItemId = number;

/** A note as its user sees it. */
export interface Note {
  title: string;
  /** In any order. */
  tags: readonly string[];
  /** The sum of all increments. */
  counter: number;
  /** `null` for a top-level note. Parents must not form a cycle; see `resolveParent`. */
  parent: ItemId | null;
  body: string;
}

/**
 * An edit of the `notebook` model. It refers to the state that the client returned from its reads
 * immediately before. Offsets are indexes into `body`, in UTF-16 code units. The edit kind
 * `set_tag` stands for `add_tag` and `remove_tag`.
 */
export type NoteEdit = { id: EditId } & NoteEditContent;

/** A row as its user sees it. */
export interface Row {
  columns: Record<ColumnName, string>;
}

/** An edit of the `rows` model. */
export type RowEdit = { id: EditId } & RowEditContent;

/** An edit of the `custom` model. The engine derives the edit's target and values from it. */
export interface CustomEdit<EditKind extends string = string> {
  /** Unique in the execution, so values derived from it are unique. */
  id: EditId;
  kind: EditKind;
  /** A random 32-bit integer for choosing a target. Shrinking moves it towards 0. */
  selector: number;
  /** The approximate size of the content to insert or delete. */
  sizeBytes: number;
  /** Whether inserted content should contain non-ASCII characters. */
  nonAscii: boolean;
}

/** What became of an edit of the `custom` model. */
export interface EditRecord<Data = unknown> {
  id: EditId;
  kind: string;
  client: ClientId;
  /** `required` must be present or superseded, `rejected` must be absent, `optional` is either. */
  requirement: "required" | "optional" | "rejected";
  /** The highest level at which the edit was acknowledged. */
  acknowledgement: AcknowledgementLevel | null;
  /** The value passed to `recordEdit`, or `null` if there was no call. */
  data: Data | null;
}

/** The finding of a custom check. */
export interface Violation {
  /** Failures are grouped and shrunk by it, so it must contain no ID, time or count. */
  kind: string;
  message: string;
  /** The edit that the finding is about. The shrinker starts from it. */
  edit?: EditId;
}

/**
 * Returns the visible parent of `note` for an engine that stores each parent in a register: the
 * stored parent, or `null` if `note` has the lowest ID in a cycle.
 *
 * `getStoredParent` returns `null` for a top-level, deleted or unknown note.
 */
export function resolveParent(
  note: ItemId,
  getStoredParent: (note: ItemId) => ItemId | null,
): ItemId | null {
  const parent = getStoredParent(note);
  const visited = new Set<ItemId>();
  for (let id = parent; id !== null && id >= note && !visited.has(id); id = getStoredParent(id)) {
    if (id === note) return null;
    visited.add(id);
  }
  return parent;
}
