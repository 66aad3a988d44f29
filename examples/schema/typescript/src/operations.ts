/** Items are the replay of a set of operations, in the order of their keys. */

import type { FieldValue, ItemId, ListElement, SchemaEdit, SchemaItem } from "syncsim";

/** `left` is the element after which an insertion or a move puts its own. */
export type Operation = SchemaEdit & { left?: number };
/** Each key is `NOTEBOOK/TIMESTAMP/EDIT`, so keys sort in an order that respects causality. */
export type Operations = Record<string, Operation>;

function changeList(
  list: ListElement[],
  operation: Operation & { element: number },
): ListElement[] {
  const id = operation.element;
  if (operation.kind === "set_element") {
    return list.map((other) => (other.id === id ? { id, value: operation.value } : other));
  }
  const isInsertion = operation.kind === "insert_element";
  const element = isInsertion
    ? { id, value: operation.value }
    : list.find((other) => other.id === id);
  const others = list.filter((other) => other.id !== id);
  if (!element || operation.kind === "delete_element") return others;
  const index = [undefined, ...others.map((other) => other.id)].indexOf(operation.left);
  return others.toSpliced(index < 0 ? others.length : index, 0, element);
}

function changeField(value: FieldValue | undefined, operation: Operation): FieldValue {
  switch (operation.kind) {
    case "set":
      return operation.value;
    case "set_parent":
      return operation.parent;
    case "increment":
      return Number(value ?? 0) + operation.amount;
    case "add_to_set":
      return [...new Set(value as string[] | undefined).add(operation.value)];
    case "remove_from_set":
      return ((value ?? []) as string[]).filter((other) => other !== operation.value);
    default:
      if (!("element" in operation)) throw new Error(`the schema has no ${operation.kind}`);
      return changeList((value ?? []) as ListElement[], operation);
  }
}

export function replayOperations(
  operations: Operations,
  notebook: number,
): Map<ItemId, SchemaItem> {
  const items = new Map<ItemId, SchemaItem>();
  const entries = Object.entries(operations).filter(([key]) => parseInt(key) === notebook);
  for (const [, operation] of entries.sort(([first], [second]) => (first < second ? -1 : 1))) {
    const { item, collection, field } = operation;
    const fields = items.get(item)?.fields;
    if (operation.kind === "create")
      items.set(item, { collection, fields: { ...operation.values } });
    else if (operation.kind === "delete") items.delete(item);
    else if (fields) fields[field] = changeField(fields[field], operation);
  }
  return items;
}

/** `item` is the author's version of the item of `edit`. */
export function createOperation(edit: SchemaEdit, item: SchemaItem | undefined): Operation {
  if (edit.kind !== "insert_element" && edit.kind !== "move_element") return edit;
  const list = (item?.fields[edit.field] ?? []) as ListElement[];
  const others = list.filter((other) => other.id !== edit.element);
  return { ...edit, left: others[("newIndex" in edit ? edit.newIndex : edit.index) - 1]?.id };
}
