/**
 * Node's built-in modules, which the bundler leaves out. A function that is neither simulated nor
 * known to be deterministic is replaced by a trap, so importing any module is harmless.
 */

import { isBuiltin } from "node:module";
import { dirname, resolve } from "node:path/posix";
import { fileURLToPath } from "node:url";
import { parseArgs, type ParseArgsConfig, styleText } from "node:util";

import type { RealmServices } from "../active-realm.js";
import { readAsset } from "../assets.js";
import { enableAsyncContexts } from "../async-context.js";
import { changeHostObjects, guardNodeExport } from "../isolation/host-objects.js";
import { loadCompressionStreams, loadFileSystem, loadHttp, loadNet } from "../lazy-modules.js";
import type { Runtime } from "../runtime.js";
import { ignoreComparedRealms } from "../shared-classes.js";
import { adoptResults } from "../web/language.js";
import { loadSharedGlobal, prepareStreams } from "../web/shared.js";
import { AsyncLocalStorage, AsyncResource } from "./async-hooks.js";
import { createCryptoExports } from "./crypto.js";
import { createDiagnosticsExports } from "./diagnostics-channel.js";
import { loadZlib } from "./lazy-zlib.js";
import { createNodeError } from "./system-error.js";

/** The modules that are Node's own objects. */
const PURE_MODULES = new Set([
  ...["assert", "assert/strict", "events", "path", "path/posix", "path/win32", "querystring"],
  ...["stream", "stream/consumers", "stream/promises", "string_decoder", "url"],
  ...["constants", "punycode", "util/types"],
]);
/** In the other modules, the functions whose results depend on their arguments only. */
const PURE_FUNCTIONS: Partial<Record<string, RegExp>> = {
  buffer: /^(?!resolveObjectURL$)/,
  crypto:
    /^(create(Hash|Hmac|Cipheriv|Decipheriv|Verify|(Secret|Public|Private)Key)|Hash|Hmac|KeyObject|hash|getHashes|timingSafeEqual|(pbkdf2|scrypt|hkdf)Sync)$/,
  diagnostics_channel: /^Channel$/,
  fs: /^(Dirent|Stats)$/,
  http: /^(validateHeader|(Incoming|Outgoing)Message$|ServerResponse$)/,
  http2: /^Http2Server(Request|Response)$/,
  module: /^isBuiltin$/,
  net: /^(isIP|BlockList$|SocketAddress$)/,
  readline: /^(createInterface|Interface)$/,
  "stream/web": /^/,
  util: /^/,
  zlib: /^crc32$/,
};
/**
 * Node 20.18 lacks these, so libraries test for them. Those of `http` would also load all of Node's
 * `fetch`.
 */
const OMITTED_EXPORTS: Partial<Record<string, RegExp>> = {
  fs: /^(glob|mkdtempDisposable)/,
  http: /^(WebSocket|\w+Event)$/,
  util: /^(getCallSites?|setTraceSigInt)$/,
};
const ADVICE: [modules: RegExp, advice: string][] = [
  [/^fs/, "use files and directories without links or watchers"],
  [/^sqlite/, "run the server in the process host"],
  [/^(net|tls|dgram|dns|http)/, "use TCP, HTTP/1.1 or WebSocket"],
  [/^(child_process|cluster|worker_threads)/, "run the server in the process host"],
  [/^crypto/, "use a deterministic function or `crypto.subtle`"],
  [/^async_hooks/, "use `AsyncLocalStorage`"],
];

/** By module, the functions that return new arrays and plain objects. */
const DATA_FUNCTIONS: Partial<Record<string, string[]>> = {
  crypto: ["getHashes"],
  os: ["cpus", "loadavg", "networkInterfaces", "userInfo"],
  path: ["parse"],
  "path/posix": ["parse"],
  "path/win32": ["parse"],
  "stream/consumers": ["json"],
  util: ["parseArgs"],
};
const STRICT_ASSERTIONS = ["deepStrictEqual", "notDeepStrictEqual"];
/** By module, the functions that compare prototypes. */
const COMPARISONS: Partial<Record<string, string[]>> = {
  assert: STRICT_ASSERTIONS,
  "assert/strict": [...STRICT_ASSERTIONS, "deepEqual", "notDeepEqual"],
  util: ["isDeepStrictEqual"],
};
/** The modules whose functions are wrapped already. All realms share some. */
const adoptingModules = new WeakSet<object>();
/** By name, Node's own exports of each module that has been guarded. */
const guardedModules = new Map<string, object>();

const MEMORY_BYTES = 4 * 2 ** 30;
/** Every node is the same machine, with one core. */
const OS_FUNCTIONS = {
  arch: () => "x64",
  availableParallelism: () => 1,
  cpus: () => [],
  endianness: () => "LE",
  freemem: () => MEMORY_BYTES / 2,
  homedir: () => "/",
  hostname: () => "syncsim",
  loadavg: () => [0, 0, 0],
  machine: () => "x86_64",
  networkInterfaces: () => ({ lo: [{ address: "127.0.0.1", family: "IPv4", internal: true }] }),
  platform: () => "linux",
  release: () => "6.1.0",
  tmpdir: () => "/tmp",
  totalmem: () => MEMORY_BYTES,
  type: () => "Linux",
  userInfo: () => ({ uid: 0, gid: 0, username: "root", homedir: "/", shell: "/bin/sh" }),
  version: () => "#1 SMP",
};

/** No stream of a node is a terminal, whatever the real process has. */
const styleTextForLog: typeof styleText = (format, text, options) => {
  const styledText = styleText(format, text, { validateStream: false });
  return options?.validateStream === false ? styledText : text;
};

/** The exports that the simulation provides in place of Node's. */
const SIMULATED_EXPORTS: Partial<Record<string, (realm: RealmServices) => object>> = {
  async_hooks: () => ({ AsyncLocalStorage, AsyncResource }),
  buffer: () => ({ Blob, Buffer: loadSharedGlobal("Buffer"), File: loadSharedGlobal("File") }),
  crypto: createCryptoExports,
  diagnostics_channel: createDiagnosticsExports,
  dns: (realm) => loadNet().createDnsExports(realm),
  fs: (realm) => loadFileSystem().createFileSystemExports(realm),
  http: () => loadHttp().createHttpExports("http"),
  https: () => loadHttp().createHttpExports("https"),
  module: (realm) => ({ createRequire: (origin: unknown) => createRequire(realm, origin) }),
  net: () => loadNet().NET_EXPORTS,
  os: ({ runtime }) => ({ ...OS_FUNCTIONS, uptime: () => runtime.monotonicMicros / 1e6 + 1 }),
  perf_hooks: (realm) => ({ performance: realm.global.performance }),
  "stream/web": loadCompressionStreams,
  timers: ({ timers }) => ({ ...timers.functions, promises: timers.promises }),
  tls: () => loadNet().TLS_EXPORTS,
  tty: () => ({ isatty: () => false }),
  util: ({ global }) => ({
    parseArgs: (config?: ParseArgsConfig) =>
      parseArgs({ ...config, args: config?.args ?? global.process.argv.slice(2) }),
    styleText: styleTextForLog,
  }),
  zlib: () => loadZlib().ZLIB_EXPORTS,
};

const loadedModules = new WeakMap<RealmServices, Map<string, object>>();

/** Returns `simulated`, with each other member of `exports` that is pure, and traps for the rest. */
function mergeExports(runtime: Runtime, name: string, exports: object, simulated = {}): object {
  const advice = ADVICE.find(([modules]) => modules.test(name))?.[1] ?? "replace it in the adapter";
  const merged: Record<string, unknown> = { ...simulated };
  for (const key of Object.keys(exports)) {
    if (OMITTED_EXPORTS[name]?.test(key) || (key in merged && key !== "promises")) continue;
    const value: unknown = Reflect.get(exports, key);
    if (key === "promises") {
      merged[key] = mergeExports(runtime, name, value as object, merged[key] as object);
    } else if (typeof value === "function" && !PURE_FUNCTIONS[name]?.test(key)) {
      merged[key] = function trap(): never {
        runtime.rejectUnsupported(`\`${key}\` of node:${name}`, advice);
      };
    } else {
      merged[key] = value;
    }
  }
  return merged;
}

/** Makes the functions of `exports` that return or compare plain data use the calling node's realm. */
function adoptModule(name: string, exports: object): object {
  if (adoptingModules.has(exports)) return exports;
  adoptingModules.add(exports);
  for (const key of DATA_FUNCTIONS[name] ?? []) adoptResults(exports, key);
  for (const key of COMPARISONS[name] ?? []) ignoreComparedRealms(exports, key);
  return exports;
}

/** Guards each member of `exports` that `mergeExports` passes on. Reading one may load it. */
function guardExports(name: string, exports: object): void {
  for (const key of Object.keys(exports)) {
    if (OMITTED_EXPORTS[name]?.test(key)) continue;
    const value: unknown = Reflect.get(exports, key);
    if (key === "promises" && !PURE_MODULES.has(name)) guardExports(name, value as object);
    else if (
      typeof value !== "function" ||
      PURE_MODULES.has(name) ||
      PURE_FUNCTIONS[name]?.test(key)
    )
      guardNodeExport(value, `${name}.${key}`);
  }
}

/** Returns Node's own module `name`, after guarding the parts of it that engines get. */
function loadGuardedModule(name: string): object {
  const exports = process.getBuiltinModule(`node:${name}`) ?? {};
  if (/^(stream|crypto|fs|readline|zlib)/.test(name)) prepareStreams();
  // That module is also `assert.strict`.
  if (name === "assert")
    adoptModule("assert/strict", process.getBuiltinModule("node:assert/strict"));
  // Each of these is also a member of the others.
  if (name.startsWith("path"))
    for (const flavor of ["posix", "win32"] as const)
      adoptModule("path", process.getBuiltinModule("node:path")[flavor]);
  if (PURE_MODULES.has(name)) guardNodeExport(adoptModule(name, exports), name);
  // `createCipheriv` and `createVerify` lead to these classes, but not to the modules that define them.
  if (name === "crypto")
    for (const key of ["Cipheriv", "Verify"])
      guardNodeExport(Reflect.get(exports, key), `crypto.${key}`);
  guardExports(name, exports);
  return exports;
}

/** Loads the part of the module `name` that is the same for all realms. */
export function getGuardedModule(name: string): object {
  const exports = guardedModules.get(name) ?? changeHostObjects(() => loadGuardedModule(name));
  guardedModules.set(name, exports);
  return exports;
}

function createModule(realm: RealmServices, name: string): object {
  if (name === "process" || name === "console") return realm.global[name];
  if (name === "async_hooks") changeHostObjects(enableAsyncContexts);
  const exports = getGuardedModule(name);
  if (PURE_MODULES.has(name)) return exports;
  const [parent = "", child] = name.split("/");
  if (child === "promises" && SIMULATED_EXPORTS[parent]) {
    return (loadModule(realm, parent) as { promises: object }).promises;
  }
  const simulated = SIMULATED_EXPORTS[name]?.(realm);
  return adoptModule(name, mergeExports(realm.runtime, name, exports, simulated));
}

/** `name` is a built-in module without the `node:` prefix. */
export function loadModule(realm: RealmServices, name: string): object {
  const modules = loadedModules.get(realm) ?? new Map<string, object>();
  const exports = modules.get(name) ?? createModule(realm, name);
  loadedModules.set(realm, modules.set(name, exports));
  return exports;
}

/**
 * Returns the `require` of the module at the path or URL `origin`, for the calls that the bundler
 * could not resolve. It finds built-in modules, and JSON files among the assets.
 */
export function createRequire(realm: RealmServices, origin: unknown): (name: string) => unknown {
  const text = String(origin);
  const directory = dirname(text.startsWith("file:") ? fileURLToPath(text) : text);
  return (name) => {
    const hasBuiltins = realm.bundle.platform !== "react-native";
    if (hasBuiltins && isBuiltin(name)) return loadModule(realm, name.replace(/^node:/, ""));
    const content = name.endsWith(".json") && readAsset(resolve(directory, name));
    if (content) return realm.global.JSON.parse(content.toString()) as unknown;
    throw createNodeError("MODULE_NOT_FOUND", `Cannot find module '${name}'`);
  };
}
