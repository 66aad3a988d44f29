/** `console` and `process` of a node. */

import { EventEmitter } from "node:events";
import { constants } from "node:os";

import type { RealmServices } from "../active-realm.js";
import type { Bundle } from "../bundle.js";
import { toBuffer } from "../bytes.js";
import type { Runtime } from "../runtime.js";
import type { createMonotonicClocks } from "../web/clocks.js";
import { adoptClone } from "../web/language.js";
import { clonableProxies } from "../web/structured-clone.js";
import { createSystemError } from "./system-error.js";

const LOG_METHODS = ["debug", "dir", "error", "info", "log", "table", "trace", "warn"];
const IGNORED_METHODS = [
  "clear",
  "count",
  "countReset",
  "group",
  "groupCollapsed",
  "groupEnd",
  "time",
  "timeEnd",
  "timeLog",
];

/** Its output goes to the trace, where `syncsim trace` shows it. */
export function createConsole(runtime: Runtime): object {
  const log = (...values: unknown[]): void => runtime.writeLog(...values);
  return {
    ...Object.fromEntries(IGNORED_METHODS.map((name) => [name, () => undefined])),
    ...Object.fromEntries(LOG_METHODS.map((name) => [name, log])),
    assert(condition: unknown, ...values: unknown[]): void {
      if (!condition) log("Assertion failed:", ...values);
    },
  };
}

/** The oldest version that a build runs on. The installed one must not reach a trace. */
const NODE_VERSION = "20.18.0";
const MAX_PROCESS_ID = 4_194_301;
/** The real figures depend on the garbage collector. */
const MEMORY_USAGE = {
  rss: 64 << 20,
  heapTotal: 32 << 20,
  heapUsed: 16 << 20,
  external: 0,
  arrayBuffers: 0,
};

/** In a bundle for the browser, libraries must not take the process for Node's. */
function describePlatform(
  runtime: Runtime,
  { platform, entryPath }: Bundle,
  getBuiltinModule: unknown,
): object {
  if (platform === "browser") return { browser: true, argv: [], version: "", versions: {} };
  return {
    arch: "x64",
    argv: ["/usr/bin/node", entryPath],
    cpuUsage: () => ({ user: 0, system: 0 }),
    execArgv: [],
    execPath: "/usr/bin/node",
    getBuiltinModule,
    getgid: () => 0,
    getuid: () => 0,
    memoryUsage: Object.assign(() => ({ ...MEMORY_USAGE }), { rss: () => MEMORY_USAGE.rss }),
    release: { name: "node" },
    title: "node",
    umask(mask?: number | string): number {
      const { umask } = runtime;
      runtime.umask = typeof mask === "string" ? parseInt(mask, 8) : (mask ?? umask);
      return umask;
    },
    version: `v${NODE_VERSION}`,
    versions: { node: NODE_VERSION },
    [Symbol.toStringTag]: "process",
  };
}

/** Node converts each value that is assigned to a variable into a string. */
function createEnvironment(global: typeof globalThis, { platform }: Bundle): object {
  const variables = new global.Object();
  if (platform === "browser") return variables;
  const environment = new Proxy(variables, {
    set: (target, name, value) => Reflect.set(target, name, String(value)),
  });
  clonableProxies.add(environment);
  return environment;
}

export function createProcess(
  { global, runtime }: RealmServices,
  { hrtime, uptime }: ReturnType<typeof createMonotonicClocks>,
  bundle: Bundle,
  getBuiltinModule: (name: string) => unknown,
): object {
  // Each start has another ID, so that a lock file with the ID of a crashed process is stale.
  const pid = 2 + (runtime.hostRandom.generateUint32() % MAX_PROCESS_ID);
  const write = (data?: unknown, ...rest: unknown[]): boolean => {
    const text = ArrayBuffer.isView(data) ? toBuffer(data).toString() : String(data);
    runtime.writeLog(text.trimEnd());
    const callback = rest.at(-1);
    if (typeof callback === "function") process.nextTick(callback);
    return true;
  };
  function createOutput(fd: number): EventEmitter {
    const output = new EventEmitter();
    const ignoreCall = (): void => undefined;
    function end(...parameters: unknown[]): EventEmitter {
      const [data] = parameters;
      if (typeof data === "string" || ArrayBuffer.isView(data)) write(data);
      const callback = parameters.at(-1);
      if (typeof callback === "function") output.once("finish", callback as () => void);
      process.nextTick(() => output.emit("finish"));
      return output;
    }
    return Object.assign(output, {
      fd,
      write,
      end,
      writable: true,
      cork: ignoreCall,
      uncork: ignoreCall,
    });
  }
  return Object.assign(
    runtime.processEvents,
    adoptClone(global, describePlatform(runtime, bundle, getBuiltinModule)),
    {
      env: createEnvironment(global, bundle),
      pid,
      kill(target: number, signal?: number | string): true {
        if (signal !== 0)
          runtime.rejectUnsupported("a signal", "call the function of its listener");
        if (target === pid) return true;
        throw createSystemError(constants.errno.ESRCH, "kill", (code) => `kill ${code}`);
      },
      platform: "linux",
      stdout: createOutput(1),
      stderr: createOutput(2),
      hrtime,
      uptime,
      cwd: () => "/",
      emitWarning: (warning: unknown) => void write(warning),
      nextTick: process.nextTick.bind(process),
      exit(status = 0): never {
        const error = new Error(`the engine called process.exit(${status})`);
        runtime.fail(error);
        throw error;
      },
    },
  );
}
