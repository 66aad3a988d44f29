/** A byte stream from a process to itself. It takes no virtual time, and no fault affects it. */

import { constants } from "node:os";

import type { TaskQueue } from "../task-queue.js";
import type { ByteStream, Endpoint, StreamListener } from "./byte-stream.js";

type Delivery = (listener: StreamListener) => void;

export class LoopbackStream implements ByteStream {
  listener: StreamListener | undefined;
  readonly peer: LoopbackStream;
  readonly #tasks: TaskQueue;
  readonly #deliveries: Delivery[] = [];
  #unreadByteCount = 0;
  #isPaused = false;
  #isClosed = false;
  #hasShutDown = false;

  constructor(
    tasks: TaskQueue,
    readonly local: Endpoint,
    readonly remote: Endpoint,
    peer?: LoopbackStream,
  ) {
    this.#tasks = tasks;
    this.peer = peer ?? new LoopbackStream(tasks, remote, local, this);
  }

  write(chunk: Buffer): boolean {
    const copy = Buffer.from(chunk);
    if (this.peer.#isClosed) this.#receive((listener) => listener.onError(constants.errno.EPIPE));
    else if (copy.length > 0) this.peer.#receiveData(copy);
    return true;
  }

  setPaused(isPaused: boolean): void {
    if (this.#isPaused && !isPaused) this.#deliveries.forEach(() => this.#queueDelivery());
    this.#isPaused = isPaused;
  }

  setKeepalive(): void {
    // The stream cannot break.
  }

  shutDown(): void {
    if (!this.#hasShutDown) this.peer.#receive((listener) => listener.onEnd());
    this.#hasShutDown = true;
  }

  /** As on Linux, data that the owner has refused to read makes it a reset. */
  close(): void {
    if (this.#isPaused && this.#unreadByteCount > 0) return this.reset();
    this.shutDown();
    this.#release();
  }

  reset(): void {
    this.#hasShutDown = true;
    this.peer.#receive((listener) => listener.onError(constants.errno.ECONNRESET));
    this.#release();
  }

  #release(): void {
    this.#isClosed = true;
    this.#unreadByteCount = 0;
    this.listener = undefined;
  }

  #receiveData(chunk: Buffer): void {
    this.#unreadByteCount += chunk.length;
    this.#receive((listener) => {
      this.#unreadByteCount -= chunk.length;
      listener.onData(chunk);
    });
  }

  #receive(delivery: Delivery): void {
    this.#deliveries.push(delivery);
    this.#queueDelivery();
  }

  #queueDelivery(): void {
    this.#tasks.queueTask(() => {
      if (this.listener && !this.#isPaused) this.#deliveries.shift()?.(this.listener);
    });
  }
}
