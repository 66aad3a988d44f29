/** The native functions of hosts/javascript/addon. A build has that library only on Linux. */

import { existsSync } from "node:fs";

interface Addon {
  /** Returns only in a fork, whose standard streams lead to the runner's task. */
  serveForks: () => void;
  /** Ends the process without Node's own shutdown. */
  exitProcess: (status: number) => never;
  /** Makes V8's background tasks, such as the optimization of WebAssembly, wait for `runBackgroundTasks`. */
  interceptBackgroundTasks: () => void;
  runBackgroundTasks: () => void;
  /** Adds `byteCount` to V8's count of memory outside its heap. */
  adjustExternalMemory: (byteCount: number) => void;
  /** Sends the first `length` bytes as one message, through shared memory or stdout. */
  writeMessage: (bytes: Buffer, length: number) => void;
  /** Blocks like a read of stdin. `bytes` needs 64 KiB after `offset`, which is the size of a mailbox. */
  readInput: (bytes: Buffer, offset: number) => number;
}

const ADDON_PATH = `${__dirname}/huge-pages.so`;

function loadAddon(): Addon | undefined {
  if (!existsSync(ADDON_PATH)) return undefined;
  const module = { exports: {} };
  process.dlopen(module, ADDON_PATH);
  return module.exports as Addon;
}

export const addon = loadAddon();
