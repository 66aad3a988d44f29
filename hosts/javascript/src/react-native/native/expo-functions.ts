/** Turns an operation of expo-sqlite's native module into its two functions, `…Sync` and `…Async`. */

import { device, runOnThread } from "../device.js";
import { type Connection, SQLITE_BUSY, SqliteError } from "../sqlite/connection.js";

const API = "expo-sqlite";
const MAX_RETRY_DELAY_MILLIS = 100;

/**
 * Returns the work of a call, which may be repeated after `SQLITE_BUSY`. It takes its copies of the arguments first, as
 * the bridge does.
 */
export type Operation<Receiver> = (receiver: Receiver, ...parameters: never[]) => () => unknown;

/** A call whose thread would now sleep in the busy handler of `connection`. */
export class LockWait extends Error {
  constructor(
    readonly connection: Connection,
    override readonly cause: SqliteError,
  ) {
    super(cause.message);
  }
}

export function createCodedError(code: string, message: string): Error {
  return Object.assign(new Error(message), { code });
}

/** Runs `work`, and throws `LockWait` if the busy handler of `connection` has slept in vain. */
export function detectLockWait<Value>(connection: Connection, work: () => Value): Value {
  const { system } = connection.library;
  const { sleepCount } = system;
  try {
    return work();
  } catch (error) {
    const isBusy = error instanceof SqliteError && error.resultCode === SQLITE_BUSY;
    throw isBusy && system.sleepCount > sleepCount ? new LockWait(connection, error) : error;
  }
}

function convertError(functionName: string, thrown: unknown): unknown {
  const error = (thrown instanceof LockWait ? thrown.cause : thrown) as Error;
  const isSqliteError = error instanceof SqliteError;
  const { code } = error as { code?: string };
  if (!isSqliteError && !code) return error;
  // Android's binding appends the result code as a character, and omits it for `exec`.
  const hasPrefix = isSqliteError && !functionName.includes(".exec");
  const prefix = hasPrefix ? `Error code ${String.fromCharCode(error.resultCode)}: ` : "";
  return createCodedError(
    code ?? "ERR_INTERNAL_SQLITE_ERROR",
    `Call to function '${functionName}' has been rejected.\n→ Caused by: ${prefix}${error.message}`,
  );
}

/** A thread of the pool can wait for a lock while JavaScript goes on and releases it. */
async function runUntilBusyTimeout(work: () => unknown): Promise<unknown> {
  for (let waitedMillis = 0; ;) {
    try {
      return await runOnThread(API, work);
    } catch (error) {
      if (!(error instanceof LockWait)) throw error;
      const timeoutMillis = Number(error.connection.query("PRAGMA busy_timeout")[0]?.[0]);
      const millis = Math.min(
        waitedMillis + 1,
        MAX_RETRY_DELAY_MILLIS,
        timeoutMillis - waitedMillis,
      );
      if (millis <= 0) throw error;
      await new Promise<void>((resolve) =>
        device.startNativeTimer(`busy handler of ${API}`, resolve, millis),
      );
      waitedMillis += millis;
    }
  }
}

/** Defines both functions of each of `operations` on `target`. `ownerName` appears in errors. */
export function defineFunctions<Receiver>(
  ownerName: string,
  target: Receiver & object,
  operations: Record<string, Operation<Receiver>>,
): void {
  for (const [name, startOperation] of Object.entries(operations)) {
    Reflect.set(target, `${name}Sync`, function (this: Receiver, ...parameters: never[]): unknown {
      try {
        return startOperation(this, ...parameters)();
      } catch (error) {
        throw convertError(`${ownerName}.${name}Sync`, error);
      }
    });
    Reflect.set(target, `${name}Async`, async function (this: Receiver, ...parameters: never[]) {
      try {
        return await runUntilBusyTimeout(startOperation(this, ...parameters));
      } catch (error) {
        throw convertError(`${ownerName}.${name}Async`, error);
      }
    });
  }
}

export function copyBytes(bytes: Uint8Array | ArrayBuffer): Uint8Array {
  return new Uint8Array(bytes).slice();
}
