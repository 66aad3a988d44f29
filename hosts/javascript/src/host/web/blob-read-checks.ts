/** Each function throws if its `Blob`, which stands for a file, can no longer be read. */
export const blobReadChecks = new WeakMap<object, () => void>();

/** Makes `blob` unreadable whenever one of the `parts` from which it was made is. */
export function inheritReadChecks<Value extends object>(blob: Value, parts: unknown): Value {
  const checks = (Array.isArray(parts) ? parts : []).flatMap(
    (part: object) => blobReadChecks.get(part) ?? [],
  );
  if (checks.length > 0) blobReadChecks.set(blob, () => checks.forEach((check) => check()));
  return blob;
}
