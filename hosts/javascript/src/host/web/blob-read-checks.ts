/** Each function throws if its `Blob`, which stands for a file, can no longer be read. */
export const blobReadChecks = new WeakMap<object, () => void>();
