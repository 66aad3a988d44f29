/** Calls that must end an execution, with a message that names their line in this file. */

import { generateKeyPairSync } from "node:crypto";
import { promises, symlinkSync } from "node:fs";
import { connect } from "node:net";

const ECDSA = { name: "ECDSA", hash: "SHA-256" };
const container = typeof navigator === "object" ? navigator.serviceWorker : (undefined as never);

interface Timing {
  timerify(): void;
}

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

/** Marks an object that all nodes take from Node. Only a long execution reveals an earlier mark. */
function markSharedClass(): void {
  const wasMarked = "isMarked" in URL;
  Reflect.set(URL, "isMarked", true);
  setTimeout(() => wasMarked && process.exit(1), 86_400_000);
}

/** Puts the depth at which a hot function overflows the stack into the trace. */
function measureStackDepth(): void {
  let maxDepth = 0;
  const descend = (depth: number, limit: number): number =>
    (maxDepth = depth) < limit ? descend(depth + 1, limit) + 1 : 0;
  for (let round = 0; round < 2000; round++) descend(0, 1000);
  try {
    // A limit that is no small integer would discard the optimized code.
    descend(0, 1_000_000);
  } catch {
    setTimeout(() => undefined, maxDepth);
  }
}

export const MISUSES: Partial<Record<string, () => unknown>> = {
  link: () => symlinkSync("notes.db", "link"),
  caught_link: () => ignoreError(() => promises.link("notes.db", "link")),
  busy_wait: () => Array.from({ length: 2e7 }).find(() => performance.now() < 0),
  // @ts-expect-error -- The module is not installed, and must not fail the build.
  missing_module: () => import("bun:sqlite"),
  socket: () => connect("notes.socket"),
  key_pair: () => generateKeyPairSync("ed25519"),
  ecdsa: () => crypto.subtle.sign(ECDSA, {} as never, new Int8Array()),
  cache_storage: () => caches.open("notes"),
  cache_storage_of_window: () => window.caches.open("notes"),
  web_transport: () => new WebTransport("https://backend/"),
  peer_connection_of_self: () => new self.RTCPeerConnection(),
  memory_usage: () => process.memoryUsage(),
  service_worker: () => navigator.serviceWorker.getRegistrations(),
  caught_global: () => failAfter(() => caches.open("notes")),
  caught_window_member: () => failAfter(() => new window.RTCPeerConnection()),
  caught_member: () => failAfter(() => navigator.serviceWorker.getRegistrations()),
  caught_global_without_failure: () => ignoreError(() => screen.width),
  caught_member_without_failure: () => ignoreError(() => navigator.serviceWorker.controller),
  caught_member_of_document: () => ignoreError(() => document.createElement("canvas")),
  caught_rare_global: () => ignoreError(() => new IntersectionObserver(String)),
  caught_global_of_window: () => ignoreError(() => window.getComputedStyle(null as never)),
  caught_rare_member: () => ignoreError(() => navigator.clipboard.readText()),
  caught_alias: () => ignoreError(() => container.controller),
  harmless_member_of_node: () => ignoreError(() => (performance as never as Timing).timerify()),
  harmless_caught_member: () => ignoreError(() => process.memoryUsage()),
  detected_on_a_later_line: () =>
    failAfter(() => {
      const parser =
        /** @type {DOMParser} */ typeof DOMParser === "undefined" ? null : new DOMParser();
      return parser;
    }),
  detected_by_operator: () => failAfter(() => ({ caches: "caches" in self })),
  detected_global: () => failAfter(() => typeof caches === "undefined" || caches.keys()),
  detected_member: () => failAfter(() => "serviceWorker" in navigator || Boolean(window.caches)),
  large_effects: writeLargeValues,
  reserved_memory: () => new WebAssembly.Memory({ initial: 2 ** 31 / 65_536 }),
  synchronous_request: () => new XMLHttpRequest().open("GET", "/empty", false),
  integrity: () => fetch("/empty", { integrity: "sha256-AAAA" }),
  misspelled_member: () => (process as never as { nextTik(): void }).nextTik(),
  busy_loop: () => setTimeout(spin, 5),
  endless_microtasks: () => setTimeout(() => void awaitForever(), 5),
  exception_in_timer: () => setTimeout(() => JSON.parse("{") as unknown, 5),
  unhandled_rejection: () => void Promise.reject(new RangeError("nobody waits for this")),
  lone_surrogate: () => void Promise.reject(new RangeError("😀".slice(0, 1))),
  shared_state: markSharedClass,
  stack_overflow: () => setTimeout(measureStackDepth, 86_400_000),
  exit: () => process.exit(0),
};
