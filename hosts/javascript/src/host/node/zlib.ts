/**
 * `node:zlib`. The output of Node's deflate depends on its version and on the processor, so pako
 * compresses instead. Node's streams and callback functions use a thread pool, so they become tasks
 * with a delay.
 */

import { Transform, type TransformCallback } from "node:stream";
import * as zlib from "node:zlib";

import { Deflate, Inflate } from "pako";

import { getActiveRealm } from "../active-realm.js";
import { toBuffer } from "../bytes.js";
import { getActiveRuntime } from "../runtime.js";
import { allowCallWithoutNew } from "./callable-class.js";

interface Options extends zlib.ZlibOptions {
  params?: Record<number, number>;
}

/** Returns the output for `input`. `flushMode` is one of zlib's, such as `Z_SYNC_FLUSH`. */
type Codec = (input: Buffer, flushMode: number) => Uint8Array[];
type SyncFunction = (data: unknown, options?: Options) => Buffer;

const { Z_BUF_ERROR, Z_DEFAULT_CHUNK, Z_FINISH, Z_FULL_FLUSH, Z_NO_FLUSH, Z_SYNC_FLUSH } =
  zlib.constants;
const DEFLATE_OPTIONS = ["level", "windowBits", "memLevel", "strategy", "dictionary"];
const COMPRESSORS: Partial<Record<string, object>> = {
  Deflate: {},
  DeflateRaw: { raw: true },
  Gzip: { gzip: true },
};
const DECOMPRESSORS: Partial<Record<string, object>> = {
  Inflate: { windowBits: 15 },
  InflateRaw: { raw: true },
  Gunzip: { windowBits: 31 },
  Unzip: {},
};
/** The formats of this version of Node, such as `Gzip` and `BrotliDecompress`. */
const FORMATS = Object.keys(zlib).flatMap((name) => /^create(\w+)/.exec(name)?.[1] ?? []);

function queueCompletion(task: () => void): void {
  getActiveRealm().completionDelays.delayTask("node:zlib", task);
}

function getFunctionName(format: string): string {
  return format.replace(/^./, (letter) => letter.toLowerCase());
}

function createPakoCodec(format: string, options: Options): Codec | undefined {
  const entries = Object.entries(options).filter(([, value]) => value !== undefined);
  const selectOptions = (names: string[]) =>
    Object.fromEntries(entries.filter(([name]) => names.includes(name)));
  const coder = COMPRESSORS[format]
    ? new Deflate({ ...selectOptions(DEFLATE_OPTIONS), ...COMPRESSORS[format] })
    : DECOMPRESSORS[format] &&
      new Inflate({ ...selectOptions(["dictionary"]), ...DECOMPRESSORS[format] });
  if (!coder) return undefined;
  let isFinished = false;
  coder.onEnd = () => (isFinished = true);
  return (input, flushMode) => {
    if (isFinished) return [];
    // A decompressor passes on all that it can, as Node's does.
    const mode = coder instanceof Inflate && flushMode !== Z_FINISH ? Z_SYNC_FLUSH : flushMode;
    coder.push(input, mode as never);
    if (coder.err === 0) return coder.chunks.splice(0);
    const message = coder.err === Z_BUF_ERROR ? "unexpected end of file" : coder.msg;
    const code = Object.entries(zlib.constants).find(
      ([name, value]) => /^Z_\w+_(ERROR|DICT)$/.test(name) && value === coder.err,
    );
    throw Object.assign(new Error(message), { errno: coder.err, code: code?.[0] });
  };
}

/** Brotli and Zstandard have only Node's function for a whole buffer. */
function createBufferingCodec(format: string, options: Options): Codec {
  const chunks: Buffer[] = [];
  return (input, flushMode) => {
    chunks.push(Buffer.from(input));
    if (flushMode === Z_NO_FLUSH) return [];
    if (flushMode !== Z_FINISH) {
      getActiveRuntime().rejectUnsupported(`a flush of a ${format} stream`, "use gzip");
    }
    return [getNodeFunction(format)(Buffer.concat(chunks), options)];
  };
}

export function createCodec(format: string, options: Options): Codec {
  return createPakoCodec(format, options) ?? createBufferingCodec(format, options);
}

function getNodeFunction(format: string): SyncFunction {
  return Reflect.get(zlib, `${getFunctionName(format)}Sync`) as SyncFunction;
}

class ZlibStream extends Transform {
  bytesWritten = 0;
  readonly #format: string;
  readonly #options: Options;
  /** The flush that each of these empty chunks stands for. */
  readonly #flushModes = new WeakMap<Buffer, number>();
  #codec: Codec;

  constructor(format: string, options: Options = {}) {
    super();
    this.#format = format;
    this.#options = options;
    this.#codec = createCodec(this.#format, this.#options);
  }

  flush(...parameters: unknown[]): void {
    const callback = parameters.find((parameter) => typeof parameter === "function") as
      (() => void) | undefined;
    if (this.writableEnded) {
      if (callback && this.writableFinished) process.nextTick(callback);
      else if (callback) this.once("end", callback);
      return;
    }
    const marker = Buffer.alloc(0);
    this.#flushModes.set(marker, typeof parameters[0] === "number" ? parameters[0] : Z_FULL_FLUSH);
    this.write(marker, callback);
  }

  reset(): void {
    this.#codec = createCodec(this.#format, this.#options);
  }

  params(): never {
    return getActiveRuntime().rejectUnsupported("`params` of a zlib stream", "set the options");
  }

  close(onClose?: () => void): void {
    if (onClose) this.once("close", onClose);
    this.destroy();
  }

  override _transform(chunk: Buffer, _: BufferEncoding, callback: TransformCallback): void {
    this.bytesWritten += chunk.length;
    this.#queueChunk(
      chunk,
      this.#flushModes.get(chunk) ?? this.#options.flush ?? Z_NO_FLUSH,
      callback,
    );
  }

  override _flush(callback: TransformCallback): void {
    this.#queueChunk(Buffer.alloc(0), this.#options.finishFlush ?? Z_FINISH, callback);
  }

  #queueChunk(input: Buffer, flushMode: number, callback: TransformCallback): void {
    queueCompletion(() => {
      let output: Uint8Array[];
      try {
        output = this.#codec(input, flushMode);
      } catch (error) {
        return callback(error as Error);
      }
      for (const chunk of output) if (!this.destroyed) this.push(toBuffer(chunk));
      callback();
    });
  }
}

/** `format` is the name of a class of the module, such as `Gunzip`. */
export function createStream(format: string): Transform {
  return new ZlibStream(format);
}

function createFormatExports(format: string): object {
  class FormatStream extends ZlibStream {
    constructor(options?: Options) {
      super(format, options);
    }
  }
  const convertBuffer: SyncFunction = (data, options = {}) => {
    const codec = COMPRESSORS[format] && createPakoCodec(format, options);
    if (!codec) return getNodeFunction(format)(data, options);
    const name = (["info", "maxOutputLength"] as const).find((name) => options[name]);
    if (name)
      getActiveRuntime().rejectUnsupported(`the option \`${name}\` of ${format}`, "omit it");
    const output = Buffer.concat(codec(toBuffer(data), options.finishFlush ?? Z_FINISH));
    if (output.length >= Z_DEFAULT_CHUNK) return output;
    // As in Node, a short result is a slice of a chunk, which code that uses its `buffer` gets wrong.
    return Buffer.concat([output], Z_DEFAULT_CHUNK).subarray(0, output.length);
  };
  function convertWithCallback(data: unknown, ...rest: unknown[]): void {
    const callback = rest.pop() as (error: unknown, output?: Buffer) => void;
    try {
      const output = convertBuffer(data, rest[0] as Options | undefined);
      queueCompletion(() => callback(null, output));
    } catch (error) {
      queueCompletion(() => callback(error));
    }
  }
  return {
    [format]: allowCallWithoutNew(FormatStream),
    [`create${format}`]: (options?: Options) => new FormatStream(options),
    [getFunctionName(format)]: convertWithCallback,
    [`${getFunctionName(format)}Sync`]: convertBuffer,
  };
}

export const ZLIB_EXPORTS = Object.assign({}, ...FORMATS.map(createFormatExports)) as object;
