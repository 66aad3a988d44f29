// Signals whose read would disturb the write, so a node reads them only after another node has written.

import { EventEmitter } from "node:events";
import http from "node:http";
import { createRequire } from "node:module";
import stream from "node:stream";

/** Resolves to the parser of a response once Node has returned that parser to its free list. */
function requestParser() {
  return new Promise((resolve) =>
    http.get("http://backend/", { agent: false }, (response) => {
      const { parser } = response.socket;
      response.socket.on("close", () => resolve(parser));
      response.resume();
    }),
  );
}

async function requestParserCallback() {
  return Object.values(await requestParser()).find((value) => typeof value === "function");
}

const convertWebStream = () => stream.Readable.fromWeb(new ReadableStream());

/** Each read is true if it sees the write of another node. */
const FIRST_USE_SIGNALS = {
  internal_module_capture: [
    () => convertWebStream().mark === 1,
    () => {
      stream.Readable = class extends stream.Readable {
        mark = 1;
      };
      convertWebStream();
    },
  ],
  http_parser: [
    async () => (await Promise.all([requestParser(), requestParser()])).some(({ mark }) => mark),
    async () => ((await requestParser()).mark = 1),
  ],
  http_parser_callback: [
    async () => (await requestParserCallback()).mark,
    async () => ((await requestParserCallback()).mark = 1),
  ],
  domain: [() => EventEmitter.usingDomains, () => ["domain", "repl"].map(createRequire("/"))],
};

export function startHttpServer() {
  http.createServer((_, response) => response.end("text")).listen(80);
}

/** Client 0 writes each signal, and each other client reads it. */
export async function checkFirstUseSignals(node) {
  const signals = Object.entries(FIRST_USE_SIGNALS);
  for (const [name, [read, write]] of signals) {
    if (node.id === 0) await write();
    else if (await read()) console.log(`leaked ${name}`);
  }
  console.log(`checked ${signals.length}`);
}
