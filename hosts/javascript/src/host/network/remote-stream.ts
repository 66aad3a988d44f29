/** A byte stream of the simulator's network. */

import { captureAsyncContext } from "../async-context.js";
import { channel } from "../channel.js";
import type { Effect, StreamData, StreamEvent } from "../protocol.js";
import type { Runtime } from "../runtime.js";
import type { ByteStream, Endpoint, StreamListener } from "./byte-stream.js";

/** The runner is asked for backpressure only after this many bytes, because that costs a call. */
const UNCHECKED_WRITE_BYTES = 64 << 10;

export class RemoteStream implements ByteStream {
  listener: StreamListener | undefined;
  readonly #runtime: Runtime;
  readonly #table: Map<number, RemoteStream>;
  readonly #id: number;
  readonly #runInContext = captureAsyncContext();
  #lastWrite: Effect | undefined;
  #shutdown: Effect | undefined;
  #uncheckedByteCount = 0;
  #isPaused = false;

  /** The stream is in `table` until it is closed. */
  constructor(
    runtime: Runtime,
    table: Map<number, RemoteStream>,
    id: number,
    readonly local: Endpoint,
    readonly remote: Endpoint,
  ) {
    this.#runtime = runtime;
    this.#table = table.set(id, this);
    this.#id = id;
  }

  /**
   * Consecutive writes become one effect. How Node's HTTP code divides its output depends on its
   * version, and must not reach the trace.
   */
  write(chunk: Buffer): boolean {
    if (chunk.length === 0 || !this.#table.has(this.#id)) return true;
    if (this.#lastWrite && channel.lastEffect === this.#lastWrite) {
      channel.extendLastEffect(chunk);
    } else {
      this.#lastWrite = { type: "write_stream", stream: this.#id, data: chunk };
      this.#runtime.emitEffect(this.#lastWrite);
    }
    this.#uncheckedByteCount += chunk.length;
    if (this.#uncheckedByteCount < UNCHECKED_WRITE_BYTES) return true;
    this.#uncheckedByteCount = 0;
    return this.#runtime.makeCall({ type: "count_unsent_bytes", stream: this.#id }).result === 0;
  }

  setPaused(isPaused: boolean): void {
    if (isPaused === this.#isPaused || !this.#table.has(this.#id)) return;
    this.#isPaused = isPaused;
    if (isPaused) return this.#runtime.emitEffect({ type: "pause_stream", stream: this.#id });
    this.#runtime.tasks.queueTask(() => {
      if (this.#isPaused || !this.#table.has(this.#id)) return;
      const answer = this.#runtime.makeCall({ type: "resume_stream", stream: this.#id });
      this.#deliverData(answer.result as StreamData);
    });
  }

  setKeepalive(timeoutMillis: number): void {
    const timeout_micros = Math.round(timeoutMillis) * 1000;
    this.#runtime.emitEffect({ type: "set_stream_keepalive", stream: this.#id, timeout_micros });
  }

  shutDown(): void {
    this.#shutdown = { type: "shut_down_stream", stream: this.#id };
    this.#runtime.emitEffect(this.#shutdown);
  }

  close(): void {
    this.#release("close_stream");
  }

  reset(): void {
    this.#release("reset_stream");
  }

  handleEvent(event: Exclude<StreamEvent, { type: "stream_accepted" }>): void {
    this.#runInContext(() => {
      switch (event.type) {
        case "stream_connected":
          return this.listener?.onConnect();
        case "stream_drained":
          return this.listener?.onDrain();
        case "stream_data":
          return this.#deliverData(event);
        case "stream_failed":
          this.#table.delete(this.#id);
          this.#deliverData(event);
          return this.#runtime.tasks.queueTask(() => this.listener?.onError(event.errno));
      }
    });
  }

  /** As in Node, the end of the data is a callback of its own. */
  #deliverData({ data, is_ended }: StreamData): void {
    if (data.length === 0) return is_ended ? this.listener?.onEnd() : undefined;
    if (is_ended) this.#runtime.tasks.queueTask(() => this.listener?.onEnd());
    this.listener?.onData(data);
  }

  #release(type: "close_stream" | "reset_stream"): void {
    this.listener = undefined;
    if (!this.#table.delete(this.#id)) return;
    // A close ends the data too, so the shutdown just before it would only be one more segment.
    if (this.#shutdown && channel.lastEffect === this.#shutdown) channel.removeLastEffect();
    this.#runtime.emitEffect({ type, stream: this.#id });
  }
}
