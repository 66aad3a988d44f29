/**
 * First-in, first-out locks between the tabs and workers of a device, for Web Locks, IndexedDB and
 * the origin private file system. A tab that stops releases its locks.
 */

import type { RealmServices } from "../active-realm.js";
import type { LockMode } from "../messages.js";
import { getTab, type Profile, type Tab } from "./profile.js";

export interface LockRequest {
  readonly owner: LockClient;
  /** All are granted together. */
  readonly names: readonly string[];
  readonly mode: LockMode;
  readonly onGrant?: () => void;
  readonly onSteal?: () => void;
}

/** Each queue starts with the holders of its name. */
type Queues = Map<string, Set<LockRequest>>;

function removeRequest(queues: Queues, request: LockRequest): void {
  for (const name of request.names) {
    const queue = queues.get(name);
    queue?.delete(request);
    if (queue?.size === 0) queues.delete(name);
  }
}

function listRequests(queues: Queues): LockRequest[] {
  return [...queues.values()].flatMap((queue) => [...queue]);
}

function createQueues(profile: Profile): Queues {
  const queues: Queues = new Map();
  profile.events.on("tab_stopped", (tab) => {
    for (const request of listRequests(queues)) {
      if (request.owner.tab === tab) removeRequest(queues, request);
    }
  });
  return queues;
}

/** The access of one realm to the locks of its device. */
class LockClient {
  readonly tab: Tab;
  readonly id: number;
  readonly #queues: Queues;
  readonly #waitingRequests = new Set<LockRequest>();

  constructor(readonly realm: RealmServices) {
    this.tab = getTab(realm);
    this.id = ++this.tab.profile.lastId;
    this.#queues = this.tab.profile.getShared(createQueues);
    realm.runtime.deviceEvents.on("lock_released", () => this.#grantRequests());
    realm.lifetime.addCleanup(() => {
      for (const request of listRequests(this.#queues)) {
        if (request.owner === this) this.releaseLock(request);
      }
    });
  }

  /** `onGrant` runs as a task. Without it, the request only takes its position in the queues. */
  requestLock(
    names: readonly string[],
    mode: LockMode,
    onGrant?: () => void,
    onSteal?: () => void,
  ) {
    const request: LockRequest = { owner: this, names, mode, onGrant, onSteal };
    for (const name of names) {
      this.#queues.set(name, (this.#queues.get(name) ?? new Set<LockRequest>()).add(request));
    }
    if (onGrant) {
      this.#waitingRequests.add(request);
      this.#grantRequests();
    }
    return request;
  }

  /** Returns the request once it is granted. */
  acquireLock(name: string, mode: LockMode): Promise<LockRequest> {
    return new Promise((resolve) => {
      const request: LockRequest = this.requestLock([name], mode, () => resolve(request));
    });
  }

  /** Takes the exclusive lock `name` from its holders, ahead of the waiting requests. */
  stealLock(name: string, onGrant: () => void, onSteal: () => void): LockRequest {
    const requests = [...(this.#queues.get(name) ?? [])];
    const holders = requests.filter((request) => this.isHeld(request));
    this.#queues.delete(name);
    for (const holder of holders) {
      holder.owner.#waitingRequests.delete(holder);
      this.#postTask(holder.owner, `stolen lock ${name}`, () => holder.onSteal?.());
    }
    const request = this.requestLock([name], "exclusive", onGrant, onSteal);
    for (const other of requests.filter((entry) => !holders.includes(entry))) {
      this.#queues.get(name)?.add(other);
      // Its tab may now have to watch this one.
      this.#postTask(other.owner, `stolen lock ${name}`, () => other.owner.#grantRequests());
    }
    return request;
  }

  /** Releases or withdraws `request`. */
  releaseLock(request: LockRequest): void {
    removeRequest(this.#queues, request);
    this.#waitingRequests.delete(request);
    const owners = new Set<LockClient>();
    for (const name of request.names) {
      for (const next of this.#queues.get(name) ?? []) {
        if (next.owner.#waitingRequests.has(next)) owners.add(next.owner);
        if (next.mode === "exclusive") break;
      }
    }
    for (const owner of owners) {
      if (owner.tab === this.tab) owner.#grantRequests();
      else
        this.#postTask(owner, `released lock ${request.names.join()}`, () =>
          owner.#grantRequests(),
        );
    }
  }

  /** Returns true if a new request would be granted at once. */
  isAvailable(name: string, mode: LockMode): boolean {
    const isFree = () => this.isHeld({ owner: this, names: [name], mode });
    if (isFree()) return true;
    this.tab.refreshSession();
    return isFree();
  }

  isHeld(request: LockRequest): boolean {
    return request.names.every((name) => {
      for (const earlier of this.#queues.get(name) ?? []) {
        if (earlier === request) break;
        if (earlier.mode === "exclusive" || request.mode === "exclusive") return false;
      }
      return true;
    });
  }

  /** Returns the held and the waiting requests of all running tabs. */
  listRequests(): LockRequest[] {
    this.tab.refreshSession();
    return listRequests(this.#queues);
  }

  #postTask(owner: LockClient, subject: string, task: () => void): void {
    this.tab.postTask(owner.tab, subject, owner.realm.lifetime.guardCallback(task));
  }

  #grantRequests(): void {
    if (this.realm.lifetime.hasEnded) return;
    const isWaiting = (request: LockRequest) => !this.isHeld(request);
    if ([...this.#waitingRequests].some(isWaiting)) this.tab.watchOtherTabs();
    for (const request of this.#waitingRequests) {
      if (isWaiting(request)) continue;
      this.#waitingRequests.delete(request);
      this.tab.queueTask(this.realm.lifetime.guardCallback(() => request.onGrant?.()));
    }
  }
}

export type { LockClient };

const clients = new WeakMap<RealmServices, LockClient>();

export function getLockClient(realm: RealmServices): LockClient {
  const client = clients.get(realm) ?? new LockClient(realm);
  clients.set(realm, client);
  return client;
}
