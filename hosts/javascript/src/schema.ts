/** The `schema` model: an application's own collections. See docs/reference/schemas.md. */

import type { ConflictPolicy } from "./contract.js";
import type { RegisterPolicy } from "./generated.js";
import type { EditId, ItemId } from "./models.js";

/** A field's type alone, or with its options. */
export type Field =
  | "register"
  | "set"
  | "counter"
  | "text"
  | "list"
  | { type: "register" | "set"; policy?: RegisterPolicy }
  | { type: "counter" }
  | { type: "text"; policy?: "marks_may_spread" }
  | { type: "list"; elements?: "register" | "counter"; policy?: "delete_wins" | "update_may_win" }
  | { type: "reference"; collection: string; policy?: RegisterPolicy };

export interface Collection {
  fields: Record<string, Field>;
  policy?: ConflictPolicy;
}

/** It has the structure of a schema file. */
export interface Schema {
  collections: Record<string, Collection>;
}

/** One element of a list. It has `value` in a list of registers, and `counter` in one of counters. */
export interface ListElement {
  /** The `element` of its insertion. */
  id: number;
  value?: string;
  counter?: number;
}

/** A register or a text, a counter or a parent, a set in any order, a list, or any empty field. */
export type FieldValue = string | number | readonly string[] | readonly ListElement[] | null;

/** An item as its user sees it. A field that is left out is empty. */
export interface SchemaItem {
  collection: string;
  fields: Record<string, FieldValue>;
}

/** The element of an edit, and its index in the author's list. */
interface ElementTarget {
  element: number;
  index: number;
}

/**
 * An edit of the `schema` model. It refers to the state that the client returned from its reads
 * immediately before. Offsets are in UTF-16 code units. `field` is empty for `create` and `delete`.
 */
export type SchemaEdit = { id: EditId; collection: string; item: ItemId; field: string } & (
  | { kind: "create"; values: Record<string, string> }
  | { kind: "delete" }
  | { kind: "set" | "add_to_set" | "remove_from_set"; value: string }
  | { kind: "increment"; amount: number }
  | { kind: "insert_text"; offset: number; text: string }
  | { kind: "delete_text"; start: number; end: number }
  | { kind: "set_parent"; parent: ItemId | null }
  | ({ kind: "insert_element" | "set_element"; value: string } & ElementTarget)
  | ({ kind: "delete_element" } & ElementTarget)
  | ({ kind: "move_element"; newIndex: number } & ElementTarget)
  | ({ kind: "increment_element"; amount: number } & ElementTarget)
);

/** Consecutive characters with equal marks. It may be empty, or have the marks of its neighbor. */
export interface Span {
  text: string;
  /** The value of each mark that the text has, by name. */
  marks?: Record<string, string>;
}

/** An item of the `rich_text` model, in which a text is a string or its spans. */
export interface RichTextItem {
  collection: string;
  fields: Record<string, FieldValue | readonly Span[]>;
}

/** An edit of the `rich_text` model. See docs/reference/rich-text.md. */
export type RichTextEdit =
  | SchemaEdit
  | ({ id: EditId; collection: string; item: ItemId; field: string } & (
      | { kind: "mark_text"; start: number; end: number; name: string; value: string | null }
      | { kind: "undo"; undoneEdit: EditId }
    ));
