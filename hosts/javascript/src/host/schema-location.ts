/** Finds where a schema declares its collections and fields, for the message of a mistake in it. */

import type { Schema } from "../schema.js";
import { getEngineBundle } from "./bundle.js";

/** Returns the first line from `start` on that has the key `name`, with its column. Both count from 0. */
function findKey(
  lines: readonly string[],
  name: string,
  start: number,
): [number, number] | undefined {
  const pattern = new RegExp(`(?<![\\w$.])"?${name.replace(/\W/g, "\\$&")}"?(:|,|$)`);
  const line = lines.findIndex((text, index) => index >= start && pattern.test(text));
  return line < 0 ? undefined : [line, (lines[line] ?? "").search(pattern)];
}

/** Returns the `file:line` of each `COLLECTION` and `COLLECTION.FIELD` that is written as a key. */
export function locateSchema(schema: Schema): Record<string, string> {
  const bundle = getEngineBundle();
  const lines = bundle.readLines();
  const locations: Record<string, string> = {};
  const recordKey = (path: string, name: string, start: number): number => {
    const position = findKey(lines, name, start);
    const location = position && bundle.findSourceLocation(position[0] + 1, position[1] + 1);
    if (location) locations[path] = location;
    return position?.[0] ?? start;
  };
  const schemaStart = findKey(lines, "collections", 0)?.[0] ?? 0;
  for (const [name, { fields }] of Object.entries(schema.collections)) {
    let start = recordKey(name, name, schemaStart);
    for (const field of Object.keys(fields)) start = recordKey(`${name}.${field}`, field, start);
  }
  return locations;
}
