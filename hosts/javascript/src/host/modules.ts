/**
 * The modules that the bundler leaves out: Node's built-in ones and `ws`. A function that is not
 * known to be deterministic is replaced by a trap, so importing any module is harmless.
 */

import type { RealmServices } from "./active-realm.js";
import { toBuffer } from "./bytes.js";
import { createWsModule } from "./network/websocket-server.js";
import type { Runtime } from "./runtime.js";
import { createZlibFunctions } from "./web/compression.js";
import { loadSharedGlobal } from "./web/shared.js";

/** The modules that are Node's own objects. */
const PURE_MODULES = new Set([
  ...["assert", "assert/strict", "events", "path", "path/posix", "path/win32", "querystring"],
  ...["stream", "stream/consumers", "stream/promises", "string_decoder", "url"],
  ...["diagnostics_channel", "punycode", "util/types"],
]);
/** In the other modules, the functions whose results depend on their arguments only. */
const PURE_FUNCTIONS: Partial<Record<string, RegExp>> = {
  async_hooks: /^Async/,
  buffer: /^(?!resolveObjectURL$)/,
  crypto:
    /^(create(Hash|Hmac|Cipheriv|Decipheriv|Verify|(Secret|Public|Private)Key)|Hash|Hmac|KeyObject|hash|timingSafeEqual|(pbkdf2|scrypt|hkdf)Sync)$/,
  http: /^validateHeader/,
  net: /^(isIP|BlockList$|SocketAddress$)/,
  "stream/web": /^(?!(Dec|C)ompressionStream$)/,
  util: /^(?!getCallSites?$|setTraceSigInt$)/,
  zlib: /^crc32$/,
};
const ADVICE: [modules: RegExp, advice: string][] = [
  [/^(fs|sqlite)/, "use `node.files` or `node.storage`"],
  [
    /^(net|tls|dgram|dns|http)/,
    "use `WebSocket`, `ws`, `fetch`, `node.serveHttp` or `node.connect`",
  ],
  [/^(child_process|cluster|worker_threads)/, "run the code on the node's own thread"],
  [/^crypto/, "use a synchronous, deterministic function or `crypto.subtle`"],
  [/^(zlib|stream)/, "compress whole buffers with node:zlib"],
  [/^async_hooks/, "use `AsyncLocalStorage`"],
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

function createRandomFunctions({ runtime, webCrypto }: RealmServices): object {
  /** Passes the result of `generate` to a callback if the last argument is one, as Node does. */
  const acceptCallback =
    (generate: (...parameters: never[]) => unknown) =>
    (...parameters: unknown[]): unknown => {
      const callback = parameters.at(-1);
      if (typeof callback !== "function") return generate(...(parameters as never[]));
      const result = generate(...(parameters.slice(0, -1) as never[]));
      return runtime.tasks.queueTask(() => void Reflect.apply(callback, undefined, [null, result]));
    };
  function randomFillSync(view: { BYTES_PER_ELEMENT?: number }, offset = 0, size = Infinity) {
    const unitBytes = view.BYTES_PER_ELEMENT ?? 1;
    const range = toBuffer(view).subarray(offset * unitBytes, (offset + size) * unitBytes);
    runtime.random.fillBytes(range);
    return view;
  }
  function randomInt(first: number, second?: number): number {
    const [minimum, maximum] = second === undefined ? [0, first] : [first, second];
    if (!(minimum < maximum)) throw new RangeError(`max ${maximum} must exceed min ${minimum}`);
    return minimum + Math.floor(runtime.random.generateFloat() * (maximum - minimum));
  }
  return {
    ...webCrypto,
    webcrypto: webCrypto,
    randomBytes: acceptCallback((size: number) => runtime.random.fillBytes(Buffer.alloc(size))),
    randomFill: acceptCallback(randomFillSync),
    randomFillSync,
    randomInt: acceptCallback(randomInt),
  };
}

/** Every node is the same machine, with one core. */
const OS_FUNCTIONS = {
  arch: () => "x64",
  availableParallelism: () => 1,
  endianness: () => "LE",
  homedir: () => "/",
  hostname: () => "syncsim",
  platform: () => "linux",
  tmpdir: () => "/tmp",
  type: () => "Linux",
};

/** The exports that the simulation provides in place of Node's. */
const SIMULATED_EXPORTS: Partial<Record<string, (realm: RealmServices) => object>> = {
  buffer: () => ({ Buffer: loadSharedGlobal("Buffer"), File: loadSharedGlobal("File") }),
  crypto: createRandomFunctions,
  os: () => OS_FUNCTIONS,
  tty: () => ({ isatty: () => false }),
  perf_hooks: (realm) => ({ performance: realm.global.performance }),
  timers: ({ timers }) => ({ ...timers.functions, promises: timers.promises }),
  "timers/promises": ({ timers }) => timers.promises,
  zlib: (realm) => createZlibFunctions(realm.runtime),
};

/** `name` is `ws`, or a built-in module without the `node:` prefix. */
export function loadModule(realm: RealmServices, name: string): unknown {
  if (name === "ws") return createWsModule(realm.network);
  if (name === "process" || name === "console") return realm.global[name];
  const exports = process.getBuiltinModule(`node:${name}`) ?? {};
  if (PURE_MODULES.has(name)) return exports;
  return { ...createTraps(realm.runtime, name, exports), ...SIMULATED_EXPORTS[name]?.(realm) };
}
