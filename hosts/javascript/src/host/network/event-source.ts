/** The global `EventSource`, as the HTML standard defines it. */

import { createParser } from "eventsource-parser";

import type { RealmServices } from "../active-realm.js";
import { PlatformEventTarget, runInTask } from "../web/listeners.js";
import { defineEventHandlers, MessageEvent } from "./events.js";
import { createFetch } from "./fetch.js";
import { BACKEND_ORIGIN } from "./network.js";

const READY_STATES = { CONNECTING: 0, OPEN: 1, CLOSED: 2 };
const { CONNECTING, OPEN, CLOSED } = READY_STATES;
/** Chromium's delay before it reconnects, until the server sends another. */
const DEFAULT_RETRY_MILLIS = 3000;

/** Returns the `EventSource` constructor of the node that owns `realm`. */
export function createEventSourceClass(realm: RealmServices): object {
  const fetch = createFetch(realm);

  class EventSource extends PlatformEventTarget {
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

    /** Runs `step` as a task, unless the source is closed by then. */
    #runStep(step: () => void): Promise<unknown> {
      return runInTask(
        (task) => realm.runtime.tasks.queueTask(task),
        () => this.#readyState === CLOSED || step(),
      );
    }

    async #connect(): Promise<void> {
      // A broken connection is followed by another attempt, and a wrong response is not.
      const shouldReconnect = await this.#readResponse().catch(() => true);
      await this.#runStep(() => {
        if (shouldReconnect) this.#readyState = CONNECTING;
        else this.close();
        this.dispatchEvent(new Event("error"));
      });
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
      await this.#runStep(() => {
        this.#readyState = OPEN;
        this.dispatchEvent(new Event("open"));
      });
      await this.#dispatchMessages(response.body, new URL(response.url).origin);
      return true;
    }

    async #dispatchMessages(body: ReadableStream<Uint8Array>, origin: string): Promise<void> {
      const decoder = new TextDecoder();
      const parser = createParser({
        onId: (id) => (this.#lastEventId = id),
        onRetry: (millis) => (this.#retryMillis = millis),
        onEvent: ({ event: type = "message", data }) => {
          const event = new MessageEvent(type, { data, origin, lastEventId: this.#lastEventId });
          void this.#runStep(() => this.dispatchEvent(event));
        },
      });
      for await (const chunk of body) parser.feed(decoder.decode(chunk, { stream: true }));
    }
  }
  defineEventHandlers(EventSource.prototype, ["open", "message", "error"]);
  Object.assign(EventSource.prototype, READY_STATES);
  return Object.assign(EventSource, READY_STATES);
}
