/** `navigator.locks`. */

import type { RealmServices } from "../active-realm.js";
import type { LockMode } from "../messages.js";
import { adoptClone } from "../web/language.js";
import { getLockClient, type LockRequest } from "./lock-table.js";

const NAME_PREFIX = "Web Lock ";

interface LockOptions {
  mode?: LockMode;
  ifAvailable?: boolean;
  steal?: boolean;
  signal?: AbortSignal;
}

type LockCallback = (lock: { name: string; mode: LockMode } | null) => unknown;

/** The interfaces by which a script detects Web Locks. */
export const LOCK_CLASSES = {
  Lock: class Lock {
    constructor(
      readonly name: string,
      readonly mode: LockMode,
    ) {}
  },
  LockManager: class LockManager {
    readonly [Symbol.toStringTag] = "LockManager";
  },
};

function checkRequest(name: string, options: LockOptions, callback: unknown): void {
  const { mode = "exclusive", ifAvailable, steal, signal } = options;
  if (typeof callback !== "function" || !["shared", "exclusive"].includes(mode)) {
    throw new TypeError('a lock request needs a callback, and the mode "shared" or "exclusive"');
  }
  const hasConflict =
    (steal && (ifAvailable || mode === "shared")) || (signal && (steal || ifAvailable));
  if (name.startsWith("-") || hasConflict) {
    throw new DOMException(
      `the name or the options of the lock "${name}" are invalid`,
      "NotSupportedError",
    );
  }
  signal?.throwIfAborted();
}

export function createLockManager(realm: RealmServices): object {
  const locks = getLockClient(realm);
  const { Promise } = realm.global;

  function requestLock(name: string, options: LockOptions, callback: LockCallback) {
    return new Promise((resolve, reject) => {
      checkRequest(name, options, callback);
      const { mode = "exclusive", ifAvailable, steal, signal } = options;
      const callWith = (lock: Parameters<LockCallback>[0]) =>
        new Promise((resolveResult) => resolveResult(callback(lock)));
      if (ifAvailable && !locks.isAvailable(NAME_PREFIX + name, mode)) {
        return locks.tab.queueTask(() => resolve(callWith(null)));
      }
      const withdrawRequest = (): void => {
        locks.releaseLock(request);
        reject(signal?.reason as Error);
      };
      const holdLock = (): void => {
        if (signal?.aborted) return;
        signal?.removeEventListener("abort", withdrawRequest);
        callWith(new LOCK_CLASSES.Lock(name, mode))
          .finally(() => locks.releaseLock(request))
          .then(resolve, reject);
      };
      const loseLock = () =>
        reject(new DOMException(`the lock "${name}" was stolen`, "AbortError"));
      const request: LockRequest = steal
        ? locks.stealLock(NAME_PREFIX + name, holdLock, loseLock)
        : locks.requestLock([NAME_PREFIX + name], mode, holdLock, loseLock);
      signal?.addEventListener("abort", withdrawRequest);
    });
  }

  function describeRequests(requests: LockRequest[]): object[] {
    return requests.map(({ names: [name = ""], mode, owner }) => ({
      clientId: `client-${owner.id}`,
      mode,
      name: name.slice(NAME_PREFIX.length),
    }));
  }

  return Object.assign(new LOCK_CLASSES.LockManager(), {
    request: (
      name: unknown,
      options: LockOptions | LockCallback | undefined,
      callback: LockCallback,
    ) =>
      typeof options === "function"
        ? requestLock(String(name), {}, options)
        : requestLock(String(name), options ?? {}, callback),
    query(): Promise<object> {
      const requests = locks
        .listRequests()
        .filter(({ names }) => names[0]?.startsWith(NAME_PREFIX));
      const snapshot = {
        held: describeRequests(requests.filter((request) => locks.isHeld(request))),
        pending: describeRequests(requests.filter((request) => !locks.isHeld(request))),
      };
      return new Promise((resolve) =>
        locks.tab.queueTask(() => resolve(adoptClone(realm.global, snapshot))),
      );
    },
  });
}
