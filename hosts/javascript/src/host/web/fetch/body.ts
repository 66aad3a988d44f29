/**
 * The body of a `Request` or a `Response`. It has a `ReadableStream` only if the engine has passed
 * or asked for one, because a stream costs more than all the rest of a request.
 */

import { types } from "node:util";

import { copyBytes, replaceLoneSurrogates, toBuffer } from "../../bytes.js";
import { encodeFormData } from "./form-data.js";
import { convertToString } from "./web-idl.js";
import { teeWithCopies } from "./stream-copies.js";

/** A string stands for its UTF-8 encoding. Nothing changes the bytes of a buffer. */
export type Content = string | Buffer;

/** A body that is still arriving. Only one of the methods is called, and only once. */
export interface PendingContent {
  readAll(): Promise<Buffer>;
  createStream(): ReadableStream<Uint8Array>;
}

type ByteStream = ReadableStream<Uint8Array>;

const isDisturbed = (stream: ByteStream): boolean =>
  process.getBuiltinModule("node:stream").Readable.isDisturbed(stream as never);

export function isContent(source: unknown): source is Content {
  return typeof source === "string" || source instanceof Buffer;
}

/** Ends a stream of the type `bytes`, including a pending read into the engine's own buffer. */
export function closeByteStream(controller: ReadableByteStreamController): void {
  controller.close();
  controller.byobRequest?.respond(0);
}

function createContentStream(readContent: () => Content | Promise<Content>): ByteStream {
  let isCanceled = false;
  return new ReadableStream({
    type: "bytes",
    async pull(controller) {
      const bytes = copyBytes(toBuffer(await readContent()));
      if (isCanceled) return;
      if (bytes.length > 0) controller.enqueue(bytes);
      closeByteStream(controller);
    },
    cancel() {
      isCanceled = true;
    },
  });
}

/** Node accepts any asynchronous iterable of strings and bytes as a body. */
function createIterableStream(iterable: AsyncIterable<unknown>): ByteStream {
  const iterator = iterable[Symbol.asyncIterator]();
  const pull = async (controller: ReadableStreamDefaultController<Uint8Array>): Promise<void> => {
    const result = await iterator.next();
    if (result.done) controller.close();
    else controller.enqueue(copyBytes(toBuffer(result.value)));
  };
  async function cancel(): Promise<void> {
    await iterator.return?.();
  }
  return new ReadableStream({ pull, cancel }, { highWaterMark: 0 });
}

async function readStream(stream: ByteStream): Promise<Buffer> {
  const reader = stream.getReader();
  const chunks: Uint8Array[] = [];
  for (let result = await reader.read(); !result.done; result = await reader.read()) {
    if (!types.isUint8Array(result.value))
      throw new TypeError("a chunk of a body is no Uint8Array");
    chunks.push(result.value);
  }
  return Buffer.concat(chunks);
}

const readBlob = async (blob: Blob): Promise<Buffer> => Buffer.from(await blob.arrayBuffer());

export class Body {
  /** It is absent if the content is only available from `#stream`. */
  #source: Content | Blob | PendingContent | undefined;
  #stream: ByteStream | undefined;
  /** Whether `#source` has been read. */
  #isConsumed = false;

  /** `type` is the default of the header `content-type`. */
  constructor(
    source: Content | Blob | PendingContent | undefined,
    readonly type?: string,
    stream?: ByteStream,
  ) {
    this.#source = source;
    this.#stream = stream;
  }

  /** Converts an argument of the engine. The host may pass a `Body`. */
  static extract(value: unknown): Body {
    if (typeof value === "string") return new Body(value, "text/plain;charset=UTF-8");
    if (ArrayBuffer.isView(value) || types.isArrayBuffer(value)) {
      return new Body(Buffer.from(toBuffer(value)));
    }
    if (value instanceof Body) return value;
    if (value instanceof Blob) return new Body(value, value.type || undefined);
    if (value instanceof URLSearchParams) {
      return new Body(value.toString(), "application/x-www-form-urlencoded;charset=UTF-8");
    }
    const object = Object(value) as Partial<AsyncIterable<unknown>>;
    if (Reflect.get(object, Symbol.toStringTag) === "FormData") {
      return Body.extract(encodeFormData(value as FormData));
    }
    if (!object[Symbol.asyncIterator]) return Body.extract(convertToString(value));
    const stream =
      value instanceof ReadableStream
        ? (value as ByteStream)
        : createIterableStream(value as AsyncIterable<unknown>);
    const body = new Body(undefined, undefined, stream);
    body.checkUsable();
    return body;
  }

  get isUsed(): boolean {
    return this.#isConsumed || (this.#stream !== undefined && isDisturbed(this.#stream));
  }

  /** Whether a request can send the content with its length, and again after a redirect. */
  get hasKnownLength(): boolean {
    return isContent(this.#source) || this.#source instanceof Blob;
  }

  /** Returns nothing if the length is not known. */
  getByteCount(): number | undefined {
    const source = this.#source;
    if (isContent(source)) return Buffer.byteLength(source);
    return source instanceof Blob ? source.size : undefined;
  }

  checkUsable(): void {
    if (this.isUsed || this.#stream?.locked) {
      throw new TypeError("the body has already been read, or its stream is locked");
    }
  }

  getStream(): ByteStream {
    const source = this.#source;
    if (this.#stream) return this.#stream;
    if (this.#isConsumed) {
      this.#stream = new ReadableStream();
      this.#disturbStream();
    } else if (isContent(source)) {
      this.#stream = createContentStream(() => source);
    } else if (source instanceof Blob) {
      this.#stream = createContentStream(() => readBlob(source));
    } else {
      this.#stream = (source as PendingContent).createStream();
      this.#source = undefined;
    }
    return this.#stream;
  }

  /** Consumes the body. The result is a promise only if the content is not in memory. */
  readAll(): Content | Promise<Content> {
    this.checkUsable();
    const source = this.#source;
    if (source === undefined) return readStream(this.getStream());
    this.#consumeSource();
    if (isContent(source)) return source;
    return source instanceof Blob ? readBlob(source) : source.readAll();
  }

  /** Consumes the body, and returns another that has its content. */
  transfer(): Body {
    this.checkUsable();
    const source = this.#source;
    if (source === undefined) {
      return new Body(undefined, this.type, this.getStream().pipeThrough(new TransformStream()));
    }
    this.#consumeSource();
    return new Body(source, this.type);
  }

  clone(): Body {
    this.checkUsable();
    if (this.hasKnownLength && !this.#stream) return new Body(this.#source, this.type);
    const [own, other] = teeWithCopies(this.getStream());
    this.#stream = own;
    return new Body(this.#source, this.type, other);
  }

  #consumeSource(): void {
    this.#isConsumed = true;
    this.#source = undefined;
    this.#disturbStream();
  }

  #disturbStream(): void {
    void this.#stream?.getReader().cancel();
  }
}

/** Decodes UTF-8 as `TextDecoder` does. */
export function decodeContent(content: Content): string {
  const text = typeof content === "string" ? replaceLoneSurrogates(content) : content.toString();
  return text.startsWith("\ufeff") ? text.slice(1) : text;
}
