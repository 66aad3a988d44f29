/** The global `XMLHttpRequest`, on `fetch`. */

import type { RealmServices } from "../active-realm.js";
import { copyBytes } from "../bytes.js";
import type { Timeout } from "../timers.js";
import { PlatformEventTarget, runInTask, runWithEmptyStack } from "../web/listeners.js";
import { Headers } from "../web/fetch/headers.js";
import { Response } from "../web/fetch/response.js";
import { defineEventHandlers, ProgressEvent } from "./events.js";
import { createFetch } from "./fetch.js";
import { type LocalContent, readLocalContent } from "./local-content.js";
import { BACKEND_ORIGIN } from "./network.js";

const READY_STATES = { UNSENT: 0, OPENED: 1, HEADERS_RECEIVED: 2, LOADING: 3, DONE: 4 };
const { UNSENT, OPENED, HEADERS_RECEIVED, LOADING, DONE } = READY_STATES;
const PROGRESS_EVENTS = ["loadstart", "progress", "load", "abort", "error", "timeout", "loadend"];

class XMLHttpRequestEventTarget extends PlatformEventTarget {}
defineEventHandlers(XMLHttpRequestEventTarget.prototype, PROGRESS_EVENTS);

function dispatchProgress(target: EventTarget, types: string[], loaded = 0, total = 0): void {
  for (const type of types) {
    target.dispatchEvent(new ProgressEvent(type, { loaded, total, lengthComputable: total > 0 }));
  }
}

/** No virtual time can pass within a call, so only what needs no network can be read synchronously. */
function readSynchronously({ runtime }: RealmServices, method: string, url: URL): LocalContent {
  // A deployed page loads the files of its build from its own origin.
  const localUrl = url.origin === BACKEND_ORIGIN ? new URL(`file://${url.pathname}`) : url;
  const content = /^(GET|HEAD)$/i.test(method) && readLocalContent(localUrl);
  if (content) return content;
  return runtime.rejectUnsupported(
    `a synchronous \`XMLHttpRequest\` for ${url.href}`,
    "use `fetch`, or add the file to `syncsim.files` in package.json",
  );
}

/** Returns the `XMLHttpRequest` constructor of the node that owns `realm`. */
export function createXmlHttpRequestClass(realm: RealmServices): object {
  const fetch = createFetch(realm);
  /** Runs `step` as a task, unless the request of `signal` has ended by then. */
  const runStep = (signal: AbortSignal, step: () => void) =>
    runInTask(
      (task) => realm.runtime.tasks.queueTask(task),
      () => signal.aborted || step(),
    );

  class XMLHttpRequest extends XMLHttpRequestEventTarget {
    readonly upload = new XMLHttpRequestEventTarget();
    responseType = "";
    timeout = 0;
    withCredentials = false;
    #readyState = UNSENT;
    #request = { method: "GET", url: "", headers: new Headers() };
    /** Set from `send` until the request has ended. */
    #controller: AbortController | undefined;
    #timer: Timeout | undefined;
    #isUploading = false;
    #head: Response | undefined;
    #chunks: Uint8Array[] = [];
    #convertedResponse: unknown;
    #mimeType: string | undefined;
    /** It is set for a synchronous request. */
    #synchronousContent: LocalContent | undefined;

    get readyState(): number {
      return this.#readyState;
    }

    get status(): number {
      return this.#head?.status ?? 0;
    }

    get statusText(): string {
      return this.#head?.statusText ?? "";
    }

    get responseURL(): string {
      return this.#head?.url ?? "";
    }

    get responseText(): string {
      if (!/^(text)?$/.test(this.responseType)) {
        throw new DOMException(`responseType is "${this.responseType}"`, "InvalidStateError");
      }
      return this.#decodeText();
    }

    get response(): unknown {
      if (/^(text)?$/.test(this.responseType)) return this.#decodeText();
      if (this.#readyState !== DONE || !this.#head) return null;
      return (this.#convertedResponse ??= this.#convertResponse());
    }

    open(method: string, address: unknown, isAsync: unknown = true, user?: string, password = "") {
      this.#endRequest();
      const url = new URL(String(address), BACKEND_ORIGIN).href;
      this.#synchronousContent = isAsync
        ? undefined
        : readSynchronously(realm, method, new URL(url));
      this.#request = { method: method.toUpperCase(), url, headers: new Headers() };
      if (user) this.#request.headers.set("authorization", `Basic ${btoa(`${user}:${password}`)}`);
      this.#clearResponse();
      if (this.#readyState !== OPENED) this.#setReadyState(OPENED);
    }

    setRequestHeader(name: string, value: string): void {
      this.#checkUnsent();
      try {
        this.#request.headers.append(name, value);
      } catch (error) {
        throw new DOMException((error as Error).message, "SyntaxError");
      }
    }

    overrideMimeType(mimeType: string): void {
      this.#mimeType = mimeType;
    }

    getResponseHeader(name: string): string | null {
      return this.#head?.headers.get(name) ?? null;
    }

    getAllResponseHeaders(): string {
      return [...(this.#head?.headers ?? [])].map((header) => `${header.join(": ")}\r\n`).join("");
    }

    send(content: RequestInit["body"] = null): void {
      this.#checkUnsent();
      if (this.#synchronousContent) return this.#completeAtOnce(this.#synchronousContent);
      const body = /^(GET|HEAD)$/.test(this.#request.method) ? null : content;
      const { signal } = (this.#controller = new AbortController());
      this.#isUploading = body !== null;
      if (this.timeout > 0) {
        const failRequest = (): void => runWithEmptyStack(() => this.#failRequest("timeout"));
        this.#timer = realm.timers.startNamedTimer(
          "XMLHttpRequest timeout",
          failRequest,
          this.timeout,
        );
      }
      dispatchProgress(this, ["loadstart"]);
      if (this.#isUploading) dispatchProgress(this.upload, ["loadstart"]);
      this.#transferBodies(body, signal).catch(() =>
        runStep(signal, () => this.#failRequest("error")),
      );
    }

    abort(): void {
      if (this.#controller) this.#failRequest("abort");
      if (this.#readyState !== DONE) return;
      this.#readyState = UNSENT;
      this.#clearResponse();
    }

    #completeAtOnce({ bytes, type }: LocalContent): void {
      const headers = { "content-length": bytes.length, "content-type": type };
      this.#head = new Response(null, { statusText: "OK", headers });
      this.#chunks = this.#request.method === "HEAD" ? [] : [bytes];
      this.#setReadyState(DONE);
      dispatchProgress(this, ["load", "loadend"], bytes.length, bytes.length);
    }

    /** Each listener may abort the request or open another. */
    async #transferBodies(body: RequestInit["body"], signal: AbortSignal): Promise<void> {
      const { url, method, headers } = this.#request;
      const head = await fetch(url, { method, headers, body, signal });
      await runStep(signal, () => {
        this.#head = head;
        this.#finishUpload(["progress", "load", "loadend"]);
        this.#setReadyState(HEADERS_RECEIVED);
      });
      const total = Number(head.headers.get("content-length"));
      let loaded = 0;
      for await (const chunk of (head.body ?? []) as AsyncIterable<Uint8Array>) {
        await runStep(signal, () => {
          this.#chunks.push(chunk);
          loaded += chunk.length;
          this.#setReadyState(LOADING);
          if (!signal.aborted) dispatchProgress(this, ["progress"], loaded, total);
        });
      }
      await runStep(signal, () => {
        this.#endRequest();
        this.#setReadyState(DONE);
        dispatchProgress(this, ["load", "loadend"], loaded, total);
      });
    }

    #failRequest(type: "abort" | "error" | "timeout"): void {
      this.#endRequest();
      this.#clearResponse();
      this.#setReadyState(DONE);
      this.#finishUpload([type, "loadend"]);
      dispatchProgress(this, [type, "loadend"]);
    }

    #finishUpload(types: string[]): void {
      if (this.#isUploading) dispatchProgress(this.upload, types);
      this.#isUploading = false;
    }

    #endRequest(): void {
      this.#controller?.abort();
      this.#controller = undefined;
      this.#timer?.close();
    }

    #clearResponse(): void {
      this.#head = this.#convertedResponse = undefined;
      this.#chunks = [];
    }

    #checkUnsent(): void {
      if (this.#readyState === OPENED && !this.#controller) return;
      throw new DOMException("the request is not opened, or is sent", "InvalidStateError");
    }

    #setReadyState(readyState: number): void {
      this.#readyState = readyState;
      this.dispatchEvent(new Event("readystatechange"));
    }

    #decodeText(): string {
      // Older loaders read binary files in this encoding, which has one character for each byte.
      if (/charset=x-user-defined/i.test(this.#mimeType ?? "")) {
        const text = Buffer.concat(this.#chunks).toString("latin1");
        return text.replace(/[\x80-\xff]/g, (byte) =>
          String.fromCharCode(0xf700 + byte.charCodeAt(0)),
        );
      }
      const stream = this.#readyState !== DONE;
      return new TextDecoder().decode(Buffer.concat(this.#chunks), { stream });
    }

    #convertResponse(): unknown {
      const content = Buffer.concat(this.#chunks);
      if (this.responseType === "arraybuffer") return copyBytes(content).buffer;
      const type = this.#mimeType ?? this.getResponseHeader("content-type") ?? "";
      if (this.responseType === "blob") return new Blob([content], { type });
      if (this.responseType !== "json") {
        realm.runtime.rejectUnsupported(`the responseType "${this.responseType}"`, "read text");
      }
      try {
        return realm.global.JSON.parse(this.#decodeText());
      } catch {
        return null;
      }
    }
  }
  defineEventHandlers(XMLHttpRequest.prototype, ["readystatechange"]);
  Object.assign(XMLHttpRequest.prototype, READY_STATES);
  return Object.assign(XMLHttpRequest, READY_STATES);
}
