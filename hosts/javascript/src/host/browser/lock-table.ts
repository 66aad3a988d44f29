/**
 * First-in, first-out locks between the tabs and workers of a device, for Web Locks, IndexedDB and
 * the origin private file system. A tab that stops releases its locks.
 */

import type { RealmServices } from "../active-realm.js";
import type { LockMode } from "../messages.js";
import { LockQueue, type QueueEntry } from "./lock-queue.js";
import { getTab, type Profile, type Tab } from "./profile.js";

export interface LockRequest {
  readonly owner: LockClient;
  /** All are granted together. */
  readonly names: readonly string[];
  readonly mode: LockMode;
  readonly onGrant: (() => void) | undefined;
  readonly onSteal: (() => void) | undefined;
  /** Orders the requests of `owner`. */
  readonly number: number;
  /** Its entry in the queue of each name. It has none after its release. */
  entries: QueueEntry<LockRequest>[];
}

function isHeld({ entries }: LockRequest): boolean {
  return entries.length > 0 && entries.every((entry) => entry.isHolder);
}

/** The locks of one device. */
class LockTable {
  readonly #queues = new Map<string, LockQueue<LockRequest>>();

  constructor(profile: Profile) {
    // The owners of the next requests watch the stopped tab, and notice their grants by themselves.
    profile.events.on("tab_stopped", (tab) => {
      for (const request of this.listRequests()) {
        if (request.owner.tab === tab) this.removeRequest(request);
      }
    });
  }

  findQueue(name: string): LockQueue<LockRequest> | undefined {
    return this.#queues.get(name);
  }

  addRequest(request: LockRequest): void {
    request.entries = request.names.map((name) => {
      let queue = this.#queues.get(name);
      if (!queue) this.#queues.set(name, (queue = new LockQueue()));
      return queue.addRequest(request, request.mode);
    });
  }

  /** Returns the clients that now have a request to grant. */
  removeRequest(request: LockRequest): LockClient[] {
    const owners: LockClient[] = [];
    const { entries, names } = request;
    request.entries = [];
    entries.forEach((entry, index) => {
      const name = names[index] as string;
      const queue = this.#queues.get(name) as LockQueue<LockRequest>;
      for (const next of queue.removeEntry(entry)) {
        if (!isHeld(next) || !next.owner.markAsReady(next)) continue;
        if (!owners.includes(next.owner)) owners.push(next.owner);
      }
      if (queue.isEmpty) this.#queues.delete(name);
    });
    return owners;
  }

  /** Removes the queue of `name`, whose requests have no other name. */
  removeQueue(name: string): void {
    for (const request of this.#queues.get(name)?.listRequests() ?? []) request.entries = [];
    this.#queues.delete(name);
  }

  listRequests(): LockRequest[] {
    return [...this.#queues.values()].flatMap((queue) => queue.listRequests());
  }
}

const createLockTable = (profile: Profile) => new LockTable(profile);

/** The access of one realm to the locks of its device. */
class LockClient {
  readonly tab: Tab;
  readonly id: number;
  readonly isHeld = isHeld;
  readonly #table: LockTable;
  /** The requests whose `onGrant` is not queued yet. Those in `#readyRequests` have their locks. */
  readonly #blockedRequests = new Set<LockRequest>();
  #readyRequests: LockRequest[] = [];
  #requestCount = 0;

  constructor(readonly realm: RealmServices) {
    this.tab = getTab(realm);
    this.id = ++this.tab.profile.lastId;
    this.#table = this.tab.profile.getShared(createLockTable);
    realm.runtime.deviceEvents.on("lock_released", () => this.#grantRequests());
    realm.lifetime.addCleanup(() => {
      for (const request of this.#table.listRequests()) {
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
    const number = ++this.#requestCount;
    const request: LockRequest = {
      owner: this,
      names,
      mode,
      onGrant,
      onSteal,
      number,
      entries: [],
    };
    this.#table.addRequest(request);
    // A shared request without a task, such as an open database, delays no read or write.
    if (onGrant || mode === "exclusive") this.tab.recordLockRequest(request, true);
    if (!onGrant) return request;
    if (names.length === 0 || isHeld(request)) this.#readyRequests.push(request);
    else this.#blockedRequests.add(request);
    this.#grantRequests();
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
    const requests = this.#table.findQueue(name)?.listRequests() ?? [];
    const holders = requests.filter(isHeld);
    const others = requests.slice(holders.length);
    this.#table.removeQueue(name);
    for (const holder of holders) {
      holder.owner.#withdrawGrant(holder);
      this.#postTask(holder.owner, `stolen lock ${name}`, () => {
        holder.owner.tab.recordLockRequest(holder, false);
        holder.onSteal?.();
      });
    }
    const request = this.requestLock([name], "exclusive", onGrant, onSteal);
    for (const other of others) {
      this.#table.addRequest(other);
      // Its tab may now have to watch this one.
      this.#postTask(other.owner, `stolen lock ${name}`, () => other.owner.#grantRequests());
    }
    return request;
  }

  /** Releases or withdraws `request`. */
  releaseLock(request: LockRequest): void {
    request.owner.tab.recordLockRequest(request, false);
    this.#withdrawGrant(request);
    for (const owner of this.#table.removeRequest(request)) {
      if (owner.tab === this.tab) owner.#grantRequests();
      else
        this.#postTask(owner, `released lock ${request.names.join()}`, () =>
          owner.#grantRequests(),
        );
    }
  }

  /** Returns true if a new request would be granted at once. */
  isAvailable(name: string, mode: LockMode): boolean {
    const isFree = () => this.#table.findQueue(name)?.isAvailable(mode) ?? true;
    if (isFree()) return true;
    this.tab.refreshSession();
    return isFree();
  }

  /** Returns the held and the waiting requests of all running tabs. */
  listRequests(): LockRequest[] {
    this.tab.refreshSession();
    return this.#table.listRequests();
  }

  /** Records that `request` has got its locks. Returns false if it waits for no grant. */
  markAsReady(request: LockRequest): boolean {
    if (!this.#blockedRequests.delete(request)) return false;
    this.#readyRequests.push(request);
    return true;
  }

  #withdrawGrant(request: LockRequest): void {
    if (this.#blockedRequests.delete(request) || this.#readyRequests.length === 0) return;
    this.#readyRequests = this.#readyRequests.filter((other) => other !== request);
  }

  #postTask(owner: LockClient, subject: string, task: () => void): void {
    this.tab.postTask(owner.tab, subject, owner.realm.lifetime.guardCallback(task));
  }

  #grantRequests(): void {
    const { lifetime } = this.realm;
    if (lifetime.hasEnded) return;
    if (this.#blockedRequests.size > 0) this.tab.watchOtherTabs();
    const requests = this.#readyRequests;
    if (requests.length === 0) return;
    this.#readyRequests = [];
    if (requests.length > 1) requests.sort((left, right) => left.number - right.number);
    for (const { onGrant } of requests) {
      if (onGrant) this.tab.queueTask(lifetime.guardCallback(onGrant));
    }
  }
}

export type { LockClient };

const clients = new WeakMap<RealmServices, LockClient>();

export function getLockClient(realm: RealmServices): LockClient {
  let client = clients.get(realm);
  if (!client) clients.set(realm, (client = new LockClient(realm)));
  return client;
}
