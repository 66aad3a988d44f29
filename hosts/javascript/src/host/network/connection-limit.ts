/**
 * A browser has at most six connections to one origin, for all of its tabs. Further requests wait in order.
 * An idle connection does not count, because Chromium would give it to the request of any tab.
 */

import type { RealmServices } from "../active-realm.js";
import type { Profile, Tab } from "../browser/profile.js";
import { loadProfile } from "../lazy-modules.js";

const MAX_CONNECTION_COUNTS = { browser: 6, node: Infinity, "react-native": 5 };

/** Each key has the limit of its own process as its value. */
interface OriginState {
  busyConnections: Map<object, ConnectionLimit>;
  /** Each starts a request that waits for a connection, the oldest first. */
  waitingRequests: Map<() => void, ConnectionLimit>;
}

type Origins = Map<string, OriginState>;

function createSharedOrigins(profile: Profile): Origins {
  const origins: Origins = new Map();
  // The tabs that wait watch the stopped one, and notice the free connections by themselves.
  profile.events.on("tab_stopped", (tab) => {
    for (const { busyConnections, waitingRequests } of origins.values()) {
      for (const entries of [busyConnections, waitingRequests] as Map<object, ConnectionLimit>[]) {
        for (const [key, owner] of entries) if (owner.tab === tab) entries.delete(key);
      }
    }
  });
  return origins;
}

/** The access of one process to the connections of its browser. */
export class ConnectionLimit {
  /** It is undefined if the device has no other tab. */
  readonly tab: Tab | undefined;
  readonly #origins: Origins;
  readonly #maxCount: number;

  constructor(private readonly page: RealmServices) {
    const { contract, deviceEvents, platform } = page.runtime;
    const isTab = page.isBrowser && contract.survivedFaults?.includes("tab");
    this.tab = isTab ? loadProfile().getTab(page) : undefined;
    this.#origins =
      this.tab?.profile.getShared(createSharedOrigins) ?? new Map<string, OriginState>();
    this.#maxCount = MAX_CONNECTION_COUNTS[platform];
    if (!isTab) return;
    deviceEvents.on("lock_released", () => {
      for (const origin of this.#origins.keys()) this.#startRequests(origin);
    });
  }

  /** `startRequest` runs once a connection is free, and must call `markAsBusy`. */
  addRequest(origin: string, startRequest: () => void): void {
    this.#getState(origin).waitingRequests.set(startRequest, this);
    this.#startRequests(origin);
  }

  removeRequest(origin: string, startRequest: () => void): void {
    if (this.#getState(origin).waitingRequests.delete(startRequest)) this.#wakeOwners(origin);
  }

  markAsBusy(origin: string, connection: object): void {
    this.#getState(origin).busyConnections.set(connection, this);
  }

  /** Call it when `connection` has become idle or is closed. */
  releaseConnection(origin: string, connection: object): void {
    if (this.#getState(origin).busyConnections.delete(connection)) this.#wakeOwners(origin);
  }

  #getState(origin: string): OriginState {
    const state = this.#origins.get(origin) ?? {
      busyConnections: new Map(),
      waitingRequests: new Map(),
    };
    this.#origins.set(origin, state);
    return state;
  }

  /** Returns the waiting requests for which a connection is free. */
  #listAdmittedRequests(origin: string): [startRequest: () => void, owner: ConnectionLimit][] {
    const { busyConnections, waitingRequests } = this.#getState(origin);
    const requests: [() => void, ConnectionLimit][] = [];
    for (const request of waitingRequests) {
      if (busyConnections.size + requests.length >= this.#maxCount) break;
      requests.push(request);
    }
    return requests;
  }

  #startRequests(origin: string): void {
    const { busyConnections, waitingRequests } = this.#getState(origin);
    if (busyConnections.size + waitingRequests.size > this.#maxCount) this.tab?.watchOtherTabs();
    for (const [startRequest, owner] of this.#listAdmittedRequests(origin)) {
      if (owner === this && waitingRequests.delete(startRequest)) startRequest();
    }
  }

  /** A request starts in a task of its own, since a connection may still be handling the end of its exchange. */
  #wakeOwners(origin: string): void {
    for (const owner of new Set(this.#listAdmittedRequests(origin).map(([, owner]) => owner))) {
      const startRequests = (): void => owner.#startRequests(origin);
      if (owner === this || !owner.tab) this.page.runtime.tasks.queueTask(startRequests);
      else this.tab?.postTask(owner.tab, `free connection to ${origin}`, startRequests);
    }
  }
}
