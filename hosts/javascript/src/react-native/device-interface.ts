/** What the host gives to the code of this directory, which is part of a client's bundle. */

import type { Call, CallAnswer } from "../host/protocol.js";

export interface Device {
  /** It is false for the module-level code and the checks of the engine's definition. */
  readonly hasDisk: boolean;
  isOnline(): boolean;
  isInBackground(): boolean;
  /** Makes a call on the disk. */
  makeCall(call: Call): CallAnswer;
  queueTask(task: () => void): void;
  /** Runs `task` after the latency of another thread. Concurrent tasks may run in any order. */
  delayTask(api: string, task: () => void): void;
  /** Like `delayTask`, but the tasks of one `api` keep their order. */
  delayOrderedTask(api: string, task: () => void): void;
  /** Starts a timer of a native thread, which also fires in the background. */
  startNativeTimer(name: string, callback: () => void, millis: number): void;
  addAppStateListener(listener: (isBackground: boolean) => void): void;
  /** Ends the app with `error`. */
  fail(error: unknown): void;
  /** Ends the execution as `unsupported`, even if the engine catches the exception. */
  rejectUnsupported(api: string, advice: string): never;
}
