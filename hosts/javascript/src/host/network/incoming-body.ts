/** The body of an HTTP message, between its connection and the engine's reads. */

import { copyBytes, joinChunks } from "../bytes.js";
import { loadZlib } from "../node/lazy-zlib.js";
import { closeByteStream, type PendingContent } from "../web/fetch/body.js";

export interface BodySink {
  write(chunk: Buffer): void;
  end(): void;
  fail(error: Error): void;
}

export interface BodySource {
  setPaused(isPaused: boolean): void;
  cancel(): void;
}

/** The bytes of a body that are received before the engine reads them. */
const MAX_BUFFERED_BYTES = 1 << 20;
const DECODERS = new Map([
  ["gzip", "Gunzip"],
  ["x-gzip", "Gunzip"],
  ["deflate", "Inflate"],
  ["br", "BrotliDecompress"],
]);

export class IncomingBody implements BodySink, PendingContent {
  /** Is called when no more bytes will arrive. */
  onEnd: (() => void) | undefined;
  readonly #chunks: Buffer[] = [];
  #bufferedByteCount = 0;
  #hasEnded = false;
  #failure: Error | undefined;
  #waitingController: ReadableByteStreamController | undefined;
  /** It is set while `readAll` waits. */
  #settleRead: (() => void) | undefined;

  /** An abort of `signal` fails the next read, even if the bytes have arrived. */
  constructor(
    private readonly source: BodySource,
    private readonly signal?: AbortSignal,
    private readonly convertError = (cause: Error): Error => cause,
  ) {}

  write(chunk: Buffer): void {
    if (chunk.length === 0) return;
    this.#chunks.push(chunk);
    this.#bufferedByteCount += chunk.length;
    if (this.#bufferedByteCount > MAX_BUFFERED_BYTES && !this.#settleRead)
      this.source.setPaused(true);
    this.#answerRead();
  }

  end(): void {
    this.#hasEnded = true;
    this.onEnd?.();
    this.#settleRead?.();
    this.#answerRead();
  }

  fail(error: Error): void {
    this.#failure ??= error;
    this.source.cancel();
    this.end();
  }

  readAll(): Promise<Buffer> {
    return new Promise((resolve, reject) => {
      this.#settleRead = () => {
        if (this.signal?.aborted) reject(this.signal.reason as Error);
        else if (this.#failure) reject(this.convertError(this.#failure));
        else resolve(joinChunks(this.#chunks.splice(0)));
      };
      if (this.#hasEnded) this.#settleRead();
      else this.source.setPaused(false);
    });
  }

  createStream(): ReadableStream<Uint8Array> {
    const pull = (controller: ReadableByteStreamController): void => {
      this.#waitingController = controller;
      this.#answerRead();
    };
    return new ReadableStream({ type: "bytes", pull, cancel: () => this.cancel() });
  }

  /** Closes the connection, unless the body is complete. */
  cancel(): void {
    this.#waitingController = undefined;
    this.source.cancel();
    this.end();
  }

  #answerRead(): void {
    const controller = this.#waitingController;
    if (!controller || (this.#chunks.length === 0 && !this.#hasEnded)) return;
    this.#waitingController = undefined;
    if (this.signal?.aborted) return controller.error(this.signal.reason);
    if (this.#chunks.length === 0) {
      return this.#failure
        ? controller.error(this.convertError(this.#failure))
        : closeByteStream(controller);
    }
    this.#bufferedByteCount = 0;
    controller.enqueue(copyBytes(joinChunks(this.#chunks.splice(0))));
    this.source.setPaused(false);
  }
}

/** Returns a sink that decodes `encodings` into `sink`. With an unknown one, it decodes nothing. */
export function addDecoders(sink: BodySink, encodings: string[]): BodySink {
  if (!encodings.every((encoding) => DECODERS.has(encoding))) return sink;
  return encodings.reduce((target, encoding): BodySink => {
    const decoder = loadZlib()
      .createStream(DECODERS.get(encoding) ?? "")
      .on("data", (chunk: Buffer) => target.write(chunk))
      .on("end", () => target.end())
      .on("error", (error) => target.fail(error));
    return {
      write: (chunk) => void decoder.write(chunk),
      end: () => void decoder.end(),
      fail: (error) => void decoder.destroy(error),
    };
  }, sink);
}
