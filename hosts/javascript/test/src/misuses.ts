/** Calls that must end an execution, with a message that names their line in this file. */

import { generateKeyPairSync } from "node:crypto";
import { promises, readFileSync } from "node:fs";
import { connect } from "node:net";
import { createGzip } from "node:zlib";

import NodeWebSocket, { WebSocketServer } from "ws";

const ECDSA = { name: "ECDSA", hash: "SHA-256" };
const SOCKET_URL = "ws://backend/echo";
const ENDLESS_UPLOAD = { method: "POST", body: new ReadableStream(), duplex: "half" };

async function ignoreError(operation: () => unknown): Promise<void> {
  await Promise.allSettled([Promise.resolve().then(operation)]);
}

function failAfter(operation: () => unknown): void {
  try {
    operation();
  } catch {
    // The failure below stands for the data that such an engine loses.
  }
  setTimeout(() => JSON.parse("[") as unknown, 5);
}

/** Emits 320 MiB of effects in one handler. */
function writeLargeValues(): void {
  const value = "x".repeat(1 << 20);
  for (let index = 0; index < 320; index++) console.log(value);
}

function spin(): void {
  for (;;);
}

async function awaitForever(): Promise<void> {
  for (;;) await Promise.resolve();
}

export const MISUSES: Partial<Record<string, () => unknown>> = {
  read_file: () => readFileSync("notes.db"),
  caught_read_file: () => ignoreError(() => promises.readFile("notes.db")),
  socket: () => connect("notes.socket"),
  key_pair: () => generateKeyPairSync("ed25519"),
  ecdsa: () => crypto.subtle.sign(ECDSA, {} as never, new Int8Array()),
  indexed_db: () => indexedDB.open("notes"),
  indexed_db_of_window: () => window.indexedDB.open("notes"),
  broadcast_channel: () => new BroadcastChannel("tabs"),
  worker_of_self: () => new self.Worker("worker.js"),
  memory_usage: () => process.memoryUsage(),
  locks: () => navigator.locks.query(),
  caught_global: () => failAfter(() => indexedDB.open("notes")),
  caught_window_member: () => failAfter(() => new window.Worker("worker.js")),
  caught_member: () => failAfter(() => navigator.locks.query()),
  harmless_caught_global: () => ignoreError(() => document.title),
  detected_global: () => failAfter(() => typeof indexedDB === "undefined" || indexedDB.cmp(1, 2)),
  detected_member: () => failAfter(() => "locks" in navigator || Boolean(window.indexedDB)),
  large_effects: writeLargeValues,
  zlib_stream: () => createGzip(),
  no_server: () => new WebSocketServer({ noServer: true }),
  deflate: () => new WebSocketServer({ port: 443, perMessageDeflate: true }),
  second_server: () => [1, 2].map((port) => new WebSocketServer({ port })),
  pause: () => new NodeWebSocket(SOCKET_URL).pause(),
  upgrade_event: () => new NodeWebSocket(SOCKET_URL).on("upgrade", () => undefined),
  client_certificate: () => new NodeWebSocket(SOCKET_URL, { cert: "text" }),
  integrity: () => fetch("/empty", { integrity: "sha256-AAAA" }),
  streamed_request: () => fetch("/empty", ENDLESS_UPLOAD),
  stream_in_request: () => fetch(new Request("https://backend/empty", ENDLESS_UPLOAD)),
  misspelled_member: () => (process as never as { nextTik(): void }).nextTik(),
  busy_loop: () => setTimeout(spin, 5),
  endless_microtasks: () => setTimeout(() => void awaitForever(), 5),
  exception_in_timer: () => setTimeout(() => JSON.parse("{") as unknown, 5),
  unhandled_rejection: () => void Promise.reject(new RangeError("nobody waits for this")),
  lone_surrogate: () => void Promise.reject(new RangeError("😀".slice(0, 1))),
  exit: () => process.exit(0),
};
