/** The global `EventSource`, as the HTML standard defines it. */

import type { RealmServices } from "../active-realm.js";
import { defineEventHandlers, MessageEvent } from "./events.js";
import { createFetch } from "./fetch.js";
import { BACKEND_ORIGIN } from "./network.js";

const READY_STATES = { CONNECTING: 0, OPEN: 1, CLOSED: 2 };
const { CONNECTING, OPEN, CLOSED } = READY_STATES;
/** Chromium's delay before it reconnects, until the server sends another. */
const DEFAULT_RETRY_MILLIS = 3000;

/** Yields each complete line of `body`. */
async function* readLines(body: ReadableStream<Uint8Array>): AsyncGenerator<string> {
  const decoder = new TextDecoder();
  let partialLine = "";
  let endsWithCarriageReturn = false;
  for await (const chunk of body) {
    const text = decoder.decode(chunk, { stream: true });
    const lines = text.slice(endsWithCarriageReturn && text[0] === "\n" ? 1 : 0).split(/\r\n?|\n/);
    endsWithCarriageReturn = text.endsWith("\r");
    lines[0] = partialLine + (lines[0] ?? "");
    partialLine = lines.pop() ?? "";
    yield* lines;
  }
}

/** Returns the `EventSource` constructor of the node that owns `realm`. */
export function createEventSourceClass(realm: RealmServices): object {
  const fetch = createFetch(realm);
  const waitForTask = () => new Promise<void>((resolve) => realm.runtime.tasks.queueTask(resolve));

  class EventSource extends EventTarget {
    readonly url: string;
    readonly withCredentials: boolean;
    readonly #controller = new AbortController();
    #readyState = CONNECTING;
    #lastEventId = "";
    #retryMillis = DEFAULT_RETRY_MILLIS;

    constructor(address: unknown, { withCredentials = false } = {}) {
      super();
      if (!URL.canParse(String(address), BACKEND_ORIGIN)) {
        throw new DOMException(`invalid EventSource URL ${String(address)}`, "SyntaxError");
      }
      this.url = new URL(String(address), BACKEND_ORIGIN).href;
      this.withCredentials = withCredentials;
      void this.#connect();
    }

    get readyState(): number {
      return this.#readyState;
    }

    close(): void {
      this.#readyState = CLOSED;
      this.#controller.abort();
    }

    async #connect(): Promise<void> {
      const { signal } = this.#controller;
      // A broken connection is followed by another attempt, and a wrong response is not.
      const shouldReconnect = await this.#readResponse().catch(() => true);
      if (signal.aborted) return;
      if (shouldReconnect) this.#readyState = CONNECTING;
      else this.close();
      this.dispatchEvent(new Event("error"));
      if (this.#readyState === CLOSED) return;
      const reconnect = (): void => void this.#connect();
      realm.timers.startNamedTimer("EventSource retry", reconnect, this.#retryMillis);
    }

    /** Returns false if the response is not an event stream. */
    async #readResponse(): Promise<boolean> {
      const { signal } = this.#controller;
      const lastEventId = Buffer.from(this.#lastEventId).toString("latin1");
      const headers = {
        accept: "text/event-stream",
        "cache-control": "no-cache",
        ...(lastEventId && { "last-event-id": lastEventId }),
      };
      const response = await fetch(this.url, { headers, signal });
      const isStream = /^text\/event-stream\s*(;|$)/i.test(
        response.headers.get("content-type") ?? "",
      );
      if (response.status !== 200 || !isStream || !response.body) return false;
      signal.throwIfAborted();
      this.#readyState = OPEN;
      this.dispatchEvent(new Event("open"));
      await this.#dispatchMessages(
        response.body as ReadableStream<Uint8Array>,
        new URL(response.url).origin,
      );
      return true;
    }

    async #dispatchMessages(body: ReadableStream<Uint8Array>, origin: string): Promise<void> {
      let type = "";
      let lastEventId = this.#lastEventId;
      const dataLines: string[] = [];
      for await (const line of readLines(body)) {
        const [, field, value = ""] = /^([^:]*)(?:: ?(.*))?$/s.exec(line) ?? [];
        if (field === "event") type = value;
        else if (field === "data") dataLines.push(value);
        else if (field === "id" && !value.includes("\0")) lastEventId = value;
        else if (field === "retry" && /^\d+$/.test(value)) this.#retryMillis = Number(value);
        if (line !== "") continue;
        this.#lastEventId = lastEventId;
        if (dataLines.length > 0) {
          const data = dataLines.splice(0).join("\n");
          await waitForTask();
          this.#controller.signal.throwIfAborted();
          this.dispatchEvent(new MessageEvent(type || "message", { data, origin, lastEventId }));
        }
        type = "";
      }
    }
  }
  defineEventHandlers(EventSource.prototype, ["open", "message", "error"]);
  Object.assign(EventSource.prototype, READY_STATES);
  return Object.assign(EventSource, READY_STATES);
}
