/** Probes of the streams of `node:zlib`. */

import { once } from "node:events";
import { Readable } from "node:stream";
import { buffer, text } from "node:stream/consumers";
import * as zlib from "node:zlib";

import type { Probes } from "./probe.js";

export const ZLIB_PROBES: Probes = {
  stream_round_trips() {
    const pairs = [
      [zlib.createGzip(), zlib.createGunzip()],
      [zlib.createDeflate({ level: 1 }), zlib.createUnzip()],
      [zlib.createDeflateRaw(), zlib.createInflateRaw()],
      [zlib.createBrotliCompress(), zlib.createBrotliDecompress()],
    ] as const;
    const chunks = ["a".repeat(100_000), "b"];
    return Promise.all(
      pairs.map(
        async ([encoder, decoder]) =>
          (await text(Readable.from(chunks).pipe(encoder).pipe(decoder))) === chunks.join(""),
      ),
    );
  },
  async flushed_stream() {
    const encoder = zlib.createGzip();
    const decoder = encoder.pipe(zlib.createGunzip());
    encoder.write("partial");
    encoder.flush();
    return String((await once(decoder, "data"))[0]);
  },
  invalid_streams() {
    const inputs = [Buffer.from("no gzip"), zlib.gzipSync("text").subarray(0, 12)];
    const describeError = (error: unknown) => [
      String(error),
      (error as NodeJS.ErrnoException).code,
    ];
    return Promise.all(
      inputs.map((input) => buffer(zlib.createGunzip().end(input)).catch(describeError)),
    );
  },
};
