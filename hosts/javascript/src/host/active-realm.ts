/** Finds the realm of the running handler, for the built-ins that all realms share. */

import type { Lifetime } from "./browser/lifetime.js";
import type { Bundle } from "./bundle.js";
import type { CompletionDelays } from "./completion-delays.js";
import type { Network, ProcessIdentity } from "./network/network.js";
import { getActiveRuntime, type Runtime } from "./runtime.js";
import type { SharedContext } from "./sharing/shared-context.js";
import type { Disk } from "./storage.js";
import type { Timers } from "./timers.js";
import type { WebCrypto } from "./web/crypto.js";

/** The cookies of a device, as requests and `document.cookie` use them. */
export interface Cookies {
  /** Returns the `Cookie` header of a request to `url`, which may be empty. */
  formatHeader(url: URL, isForScript?: boolean): string;
  storeCookies(realm: RealmServices, url: URL, headers: string[], isFromScript?: boolean): void;
}

/** The parts of a realm that built-ins and modules use. */
export interface RealmServices {
  readonly runtime: Runtime;
  readonly global: typeof globalThis;
  /** The context of `global`, if other processes run in it too. */
  readonly sharedContext: SharedContext | undefined;
  readonly bundle: Bundle;
  readonly identity: ProcessIdentity;
  readonly lifetime: Lifetime;
  /** The realm that the process started with, which is this one unless it is a worker's. */
  readonly page: RealmServices;
  readonly timers: Timers;
  readonly completionDelays: CompletionDelays;
  readonly disk: Disk;
  readonly network: Network;
  readonly webCrypto: WebCrypto;
  /** Whether an API that both platforms have behaves as in a browser, and not as in Node. */
  readonly isBrowser: boolean;
  /** Node keeps no cookies. */
  getCookieJar(): Cookies | undefined;
  createWorkerRealm(bundle: Bundle): RealmServices & { evaluateBundle(): Promise<unknown> };
}

const realms = new WeakMap<Runtime, RealmServices>();

export function registerRealm(realm: RealmServices): void {
  realms.set(realm.runtime, realm);
}

/** Returns the realm whose handler is running. */
export function getActiveRealm(): RealmServices {
  const realm = realms.get(getActiveRuntime());
  if (!realm) throw new Error("the active runtime has no realm");
  return realm;
}
