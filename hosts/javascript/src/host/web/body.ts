/**
 * The bodies of `Request` and `Response`. Node's own multipart encoding, and the number of
 * microtasks in which it reads a body, change between its minor versions.
 */

import { getActiveRealm } from "../active-realm.js";
import { BACKEND_ORIGIN } from "../network/network.js";
import { getActiveRuntime } from "../runtime.js";
import { adoptResults } from "./language.js";

type Body = Request | Response;
type ReaderName = "arrayBuffer" | "blob" | "formData" | "text";
type Reader = (this: Body) => Promise<unknown>;

function escapeName(name: string): string {
  return name.replace(/[\r\n"]/g, encodeURIComponent);
}

function normalizeLineBreaks(text: string): string {
  return text.replace(/\r\n?|\n/g, "\r\n");
}

/** Returns the `multipart/form-data` encoding of the HTML standard, with a seeded boundary. */
export function encodeFormData(form: FormData): Blob {
  const suffix = getActiveRuntime().random.fillBytes(Buffer.alloc(8)).toString("hex");
  const boundary = `----formdata-${suffix}`;
  const parts = [...form].flatMap(([name, value]) => {
    const head = `--${boundary}\r\nContent-Disposition: form-data; name="${escapeName(normalizeLineBreaks(name))}"`;
    if (typeof value === "string") return [`${head}\r\n\r\n${normalizeLineBreaks(value)}\r\n`];
    const type = value.type || "application/octet-stream";
    const fileHead = `; filename="${escapeName(value.name)}"\r\nContent-Type: ${type}\r\n\r\n`;
    return [head, fileHead, value, "\r\n"];
  });
  const type = `multipart/form-data; boundary=${boundary}`;
  return new Blob([...parts, `--${boundary}--\r\n`], { type });
}

/** Node would take the `lastModified` of the `File` that it makes from the real clock. */
function convertToFile(blob: Blob, fileName: string | undefined): File {
  if (!(blob instanceof File)) return new File([blob], fileName ?? "blob", { type: blob.type });
  const options = { type: blob.type, lastModified: blob.lastModified };
  return fileName === undefined ? blob : new File([blob], fileName, options);
}

function patchFormData(): void {
  for (const method of ["append", "set"] as const) {
    const addEntry = Reflect.get(FormData.prototype, method);
    FormData.prototype[method] = function (this: FormData, ...parameters) {
      const [name, value, fileName] = parameters;
      if (value instanceof Blob) addEntry.call(this, name, convertToFile(value, fileName));
      else addEntry.apply(this, parameters);
    };
  }
}

/** Returns a copy of a parsed `form` whose files have the node's clock. */
function copyFormData(form: FormData): FormData {
  const copy = new FormData();
  for (const [name, value] of form) {
    const isText = typeof value === "string";
    copy.append(name, isText ? value : new File([value], value.name, { type: value.type }));
  }
  return copy;
}

function patchReaders(prototype: Body): void {
  const defineReader = (
    name: string,
    original: Reader,
    convert = (value: never): unknown => value,
  ) =>
    Object.defineProperty(prototype, name, {
      async value(this: Body): Promise<unknown> {
        return convert(
          (await getActiveRuntime().tasks.deferOperation(original.call(this))) as never,
        );
      },
      writable: true,
      configurable: true,
    });
  const { arrayBuffer, blob, formData, text } = prototype as Record<ReaderName, Reader>;
  defineReader("arrayBuffer", arrayBuffer);
  defineReader("bytes", arrayBuffer, (buffer: ArrayBuffer) => new Uint8Array(buffer));
  defineReader("blob", blob);
  defineReader("formData", formData, copyFormData);
  defineReader("text", text);
  defineReader("json", text, (json: string) => getActiveRealm().global.JSON.parse(json));
}

/** Replaces the global class `name` by one that passes its arguments through `convertParameters`. */
export function patchConstructor(
  name: "File" | "Request" | "Response",
  convertParameters: (parameters: unknown[]) => unknown[],
): void {
  const patched = new Proxy(globalThis[name], {
    construct: (target, parameters, newTarget): object =>
      Reflect.construct(target, convertParameters(parameters), newTarget) as object,
  });
  Reflect.set(patched.prototype, "constructor", patched);
  Reflect.set(globalThis, name, patched);
}

/** A browser resolves `url` against its `location`. Node accepts only an absolute URL. */
function resolveUrl(url: unknown): string {
  return getActiveRealm().isBrowser ? new URL(String(url), BACKEND_ORIGIN).href : String(url);
}

export function patchFetchClasses(): void {
  patchFormData();
  patchReaders(Request.prototype);
  patchReaders(Response.prototype);
  adoptResults(FormData.prototype, "getAll");
  adoptResults(Headers.prototype, "getSetCookie");
  patchConstructor("Request", (parameters) => {
    const [input, init] = parameters as [unknown, RequestInit?];
    if (parameters.length === 0) return parameters;
    const target = input instanceof Request ? input : resolveUrl(input);
    if (!(init?.body instanceof FormData)) return [target, init];
    return [target, { ...init, body: encodeFormData(init.body) }];
  });
  const createRedirect = Response.redirect.bind(Response);
  Response.redirect = (url, status) => createRedirect(resolveUrl(url), status);
  patchConstructor("Response", ([body, ...rest]) => [
    body instanceof FormData ? encodeFormData(body) : body,
    ...rest,
  ]);
}
