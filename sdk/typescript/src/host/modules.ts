/**
 * The modules that the bundler leaves out: Node's built-in ones and `ws`. A function that is not
 * known to be deterministic is replaced by a trap, so importing any module is harmless.
 */

import { toBuffer } from "./bytes.js";
import { createWebSocketServerClass } from "./network/websocket-server.js";
import { createWebSocketClass } from "./network/websocket.js";
import type { Realm } from "./realm.js";
import type { Runtime } from "./runtime.js";

const PURE_MODULES = new Set([
  ...["assert", "assert/strict", "async_hooks", "buffer", "events", "path", "path/posix"],
  ...["querystring", "stream", "stream/promises", "stream/web", "string_decoder", "url", "util"],
  ...["diagnostics_channel", "punycode", "util/types"],
]);
const PURE_FUNCTIONS: Partial<Record<string, RegExp>> = {
  crypto:
    /^(create(Hash|Hmac|Cipheriv|Decipheriv|SecretKey)|hash|timingSafeEqual|(pbkdf2|scrypt|hkdf)Sync)$/,
  zlib: /Sync$/,
};
const ADVICE: [modules: RegExp, advice: string][] = [
  [/^(fs|sqlite)/, "use `node.files` or `node.storage`"],
  [
    /^(net|tls|dgram|dns|http)/,
    "use `WebSocket`, `ws`, `fetch`, `node.serveHttp` or `node.connect`",
  ],
  [/^(child_process|cluster|worker_threads)/, "run the code on the node's own thread"],
  [/^(crypto|zlib)/, "use a synchronous, deterministic function or `crypto.subtle`"],
];

/** Returns a copy of `exports` in which each function of the module `name` is pure or a trap. */
function createTraps(runtime: Runtime, name: string, exports: object): object {
  const advice = ADVICE.find(([modules]) => modules.test(name))?.[1] ?? "replace it in the adapter";
  const traps: Record<string, unknown> = {};
  for (const [key, value] of Object.entries(exports) as [string, unknown][]) {
    if (typeof value === "function" && !PURE_FUNCTIONS[name]?.test(key)) {
      traps[key] = function trap(): never {
        runtime.rejectUnsupported(`\`${key}\` of node:${name}`, advice);
      };
    } else {
      traps[key] = key === "promises" ? createTraps(runtime, name, value as object) : value;
    }
  }
  return traps;
}

function createRandomFunctions({ runtime, webCrypto }: Realm): object {
  return {
    ...webCrypto,
    webcrypto: webCrypto,
    randomBytes(size: number, callback?: (error: null, bytes: Buffer) => void): Buffer {
      const bytes = runtime.random.fillBytes(Buffer.alloc(size));
      if (callback) runtime.queueTask(() => callback(null, bytes));
      return bytes;
    },
    randomFillSync(view: unknown, offset = 0, size = Infinity): unknown {
      runtime.random.fillBytes(toBuffer(view).subarray(offset, offset + size));
      return view;
    },
    randomInt(first: number, second?: number): number {
      const [minimum, maximum] = second === undefined ? [0, first] : [first, second];
      return minimum + Math.floor(runtime.random.generateFloat() * (maximum - minimum));
    },
  };
}

function createTimerPromises({ timers: { functions } }: Realm): object {
  return {
    setImmediate: (value: unknown) =>
      new Promise((resolve) => functions.setImmediate(resolve, value)),
    setTimeout: (delay: number, value: unknown, { signal }: { signal?: AbortSignal } = {}) =>
      new Promise((resolve, reject) => {
        signal?.throwIfAborted();
        const timer = functions.setTimeout(resolve, delay, value);
        signal?.addEventListener("abort", () => {
          functions.clearTimeout(timer);
          reject(signal.reason as Error);
        });
      }),
  };
}

/** The exports that the simulation provides in place of traps. */
const SIMULATED_EXPORTS: Partial<Record<string, (realm: Realm) => object>> = {
  crypto: createRandomFunctions,
  os: () => ({ endianness: () => "LE", hostname: () => "syncsim", platform: () => "linux" }),
  tty: () => ({ isatty: () => false }),
  perf_hooks: (realm) => ({ performance: realm.global.performance }),
  timers: (realm) => ({ ...realm.timers.functions, promises: createTimerPromises(realm) }),
  "timers/promises": createTimerPromises,
};

/** `name` is `ws`, or a built-in module without the `node:` prefix. */
export function loadModule(realm: Realm, name: string): unknown {
  if (name === "ws") {
    const WebSocket = createWebSocketClass(realm.network, "ws");
    const WebSocketServer = createWebSocketServerClass(realm.network);
    return Object.assign(WebSocket, { WebSocket, WebSocketServer, Server: WebSocketServer });
  }
  if (name === "process" || name === "console") return realm.global[name];
  const exports = process.getBuiltinModule(`node:${name}`) ?? {};
  if (PURE_MODULES.has(name)) return exports;
  return { ...createTraps(realm.runtime, name, exports), ...SIMULATED_EXPORTS[name]?.(realm) };
}
