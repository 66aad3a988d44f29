/** Node would take the default of a file's `lastModified` from the real clock. */

import { inheritReadChecks } from "./blob-read-checks.js";
import { adoptResults } from "./language.js";

export function patchFile(): void {
  const patched = new Proxy(File, {
    construct(target, [parts, name, options], newTarget): object {
      const { lastModified = Date.now(), ...rest } = (options ?? {}) as { lastModified?: number };
      const parameters = [parts, name, { ...rest, lastModified }];
      return inheritReadChecks(Reflect.construct(target, parameters, newTarget) as object, parts);
    },
  });
  Reflect.set(patched.prototype, "constructor", patched);
  Reflect.set(globalThis, "File", patched);
}

function convertToFile(blob: Blob, fileName: string | undefined): File {
  if (!(blob instanceof File)) return new File([blob], fileName ?? "blob", { type: blob.type });
  const options = { type: blob.type, lastModified: blob.lastModified };
  return fileName === undefined ? blob : new File([blob], fileName, options);
}

export function patchFormData(): void {
  adoptResults(FormData.prototype, "getAll");
  for (const method of ["append", "set"] as const) {
    const addEntry = Reflect.get(FormData.prototype, method);
    FormData.prototype[method] = function (this: FormData, ...parameters) {
      const [name, value, fileName] = parameters;
      if (value instanceof Blob) addEntry.call(this, name, convertToFile(value, fileName));
      else addEntry.apply(this, parameters);
    };
  }
}
