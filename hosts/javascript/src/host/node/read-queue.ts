/**
 * The incoming events of one socket. An engine handles all messages of a chunk in one callback, so `EventQueue` can
 * only yield between chunks. A process whose chunk has once reached the limit of syncs therefore gets small chunks,
 * as TCP permits. Other processes get them whole, which tests their handling of coalesced messages.
 */

import type { RealmServices } from "../active-realm.js";
import type { ByteStream, StreamListener } from "../network/byte-stream.js";
import { EventQueue } from "../network/event-queue.js";

const SMALL_CHUNK_BYTES = 1024;

export class ReadQueue {
  readonly #stream: ByteStream;
  readonly #events: EventQueue;
  #pendingCount = 0;
  #isPaused = false;

  /** Makes `listener` the listener of `stream`. */
  constructor(realm: RealmServices, stream: ByteStream, listener: StreamListener) {
    const { runtime } = realm;
    this.#stream = stream;
    this.#events = new EventQueue(realm);
    const deliverAfterData = (deliverEvent: () => void): void =>
      this.#pendingCount > 0 ? this.#queueEvent(deliverEvent) : deliverEvent();
    stream.listener = {
      ...listener,
      onData: (chunk) => {
        runtime.hasReadSocket = true;
        if (!runtime.hasSyncBacklog) return listener.onData(chunk);
        for (let offset = 0; offset < chunk.length; offset += SMALL_CHUNK_BYTES)
          this.#queueEvent(() =>
            listener.onData(chunk.subarray(offset, offset + SMALL_CHUNK_BYTES)),
          );
        this.setPaused(this.#isPaused);
      },
      onEnd: () => deliverAfterData(() => listener.onEnd()),
      onError: (errno) => deliverAfterData(() => listener.onError(errno)),
    };
  }

  /** The stream is also paused while events wait, so that the peer notices the backpressure. */
  setPaused(isPaused: boolean): void {
    this.#isPaused = isPaused;
    this.#stream.setPaused(isPaused || this.#pendingCount > 0);
  }

  #queueEvent(deliverEvent: () => void): void {
    this.#pendingCount++;
    this.#events.queueEvent(() => {
      this.#pendingCount--;
      // A closed stream has no listener.
      if (!this.#stream.listener) return;
      this.setPaused(this.#isPaused);
      deliverEvent();
    });
  }
}
