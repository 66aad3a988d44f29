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
    else if (copy.length > 0) this.peer.#receive((listener) => listener.onData(copy));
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

  close(): void {
    this.shutDown();
    this.#isClosed = true;
    this.listener = undefined;
  }

  reset(): void {
    this.#hasShutDown = true;
    this.peer.#receive((listener) => listener.onError(constants.errno.ECONNRESET));
    this.close();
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
