/** Copies an engine's value as JSON would, and rejects what JSON would silently lose. */

/** Deeper values take the general path, which detects a cycle. */
const MAX_DEPTH = 32;
/** Tells that a value needs the general path. */
const NOT_PLAIN = Symbol();

/** `type` is the class of `value` as `Object.prototype.toString` names it. */
function isLostInJson(value: unknown, type: string): boolean {
  if (typeof value === "number") return !Number.isFinite(value);
  if (typeof value === "function" || typeof value === "symbol") return true;
  if (typeof value !== "object" || value === null) return false;
  if (["Map", "Set", "ArrayBuffer", "Promise"].includes(type)) return true;
  // Iterators, errors, blobs and the like keep their content outside their enumerable properties.
  return !/^(Object|String|Number|Boolean)$|Array$/.test(type) && Object.keys(value).length === 0;
}

function copyThroughText(source: string, value: unknown): unknown {
  const text = JSON.stringify(value, (key, child: unknown) => {
    const type = Object.prototype.toString.call(child).slice("[object ".length, -1);
    if (!isLostInJson(child, type)) return child;
    const description = typeof child === "number" ? String(child) : `a ${type}`;
    throw new TypeError(`${source} must be JSON, but it has ${description} at the key "${key}"`);
  });
  return JSON.parse(text);
}

/** Copies a tree of arrays, object literals and primitives. The copy shares its strings. */
function copyPlainValue(value: unknown, depth: number): unknown {
  if (typeof value === "string" || typeof value === "boolean") return value;
  if (value === null || value === undefined) return value;
  if (typeof value === "number") return Number.isFinite(value) ? value : NOT_PLAIN;
  if (typeof value !== "object" || depth === MAX_DEPTH || "toJSON" in value) return NOT_PLAIN;
  if (Array.isArray(value)) {
    const elements: unknown[] = [];
    for (let index = 0; index < value.length; index++) {
      const element = copyPlainValue(value[index], depth + 1);
      if (element === NOT_PLAIN) return NOT_PLAIN;
      elements.push(element);
    }
    return elements;
  }
  if (Object.prototype.toString.call(value) !== "[object Object]") return NOT_PLAIN;
  const members: Record<string, unknown> = {};
  for (const key of Object.keys(value)) {
    const member = copyPlainValue((value as Record<string, unknown>)[key], depth + 1);
    if (member === NOT_PLAIN || key === "__proto__") return NOT_PLAIN;
    members[key] = member;
  }
  return members;
}

/**
 * Returns a copy of `value` with the same JSON text. What JSON would turn into `{}` or `null` could
 * hide a divergence, so it is an error that names `source`.
 */
export function copyAsJson(source: string, value: unknown): unknown {
  const copy = copyPlainValue(value ?? null, 0);
  return copy === NOT_PLAIN ? copyThroughText(source, value) : copy;
}
