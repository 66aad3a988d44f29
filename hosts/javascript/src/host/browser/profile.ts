/**
 * What a browser process keeps in memory for all tabs of one device. It ends with the device's
 * session. A tab is a simulated process, and runs code only in its own handlers.
 */

import { EventEmitter } from "node:events";

import type { RealmServices } from "../active-realm.js";
import type { Runtime } from "../runtime.js";
import { TaskPacer } from "./task-pacer.js";

/** The result of the call `get_device_session`. */
interface DeviceSession {
  number: number;
  eviction_count: number;
  own_start: number;
  running_starts: number[];
}

export class Profile {
  readonly tabs = new Set<Tab>();
  /** The events occur in the handler of whichever tab notices them first. */
  readonly events = new EventEmitter<{
    evicted: [];
    tab_started: [tab: Tab];
    tab_stopped: [tab: Tab];
  }>().setMaxListeners(0);
  lastId = 0;
  readonly #values = new Map<(profile: Profile) => unknown, unknown>();
  #session: DeviceSession;

  constructor(session: DeviceSession) {
    this.#session = session;
  }

  get sessionNumber(): number {
    return this.#session.number;
  }

  /** Returns the one result of `createValue` in this profile. */
  getShared<Value>(createValue: (profile: Profile) => Value): Value {
    if (!this.#values.has(createValue)) this.#values.set(createValue, createValue(this));
    return this.#values.get(createValue) as Value;
  }

  updateSession(session: DeviceSession): void {
    const isEvicted = session.eviction_count !== this.#session.eviction_count;
    this.#session = session;
    if (isEvicted) this.events.emit("evicted");
    for (const tab of this.tabs) {
      if (session.running_starts.includes(tab.startNumber)) continue;
      this.tabs.delete(tab);
      this.events.emit("tab_stopped", tab);
    }
  }
}

function readSession(runtime: Runtime): DeviceSession {
  return runtime.makeCall({ type: "get_device_session" }).result as DeviceSession;
}

export class Tab {
  readonly runtime: Runtime;
  /** The tasks from other tabs, by the ID in the notification that delivers each. */
  readonly #inbox = new Map<number, () => void>();
  readonly #pacer: TaskPacer;
  readonly #lockRequests = new Set<object>();
  #isWatching = false;

  constructor(
    readonly page: RealmServices,
    readonly profile: Profile,
    readonly startNumber: number,
  ) {
    this.runtime = page.runtime;
    this.#pacer = new TaskPacer(page);
    profile.tabs.add(this);
    const events = this.runtime.deviceEvents.setMaxListeners(0);
    events.prependListener("storage_evicted", () => this.refreshSession());
    events.prependListener("lock_released", () => {
      this.#isWatching = false;
      this.refreshSession();
    });
    events.on("notification", (payload) => {
      const id = parseInt(payload.toString());
      const task = this.#inbox.get(id);
      this.#inbox.delete(id);
      task?.();
    });
  }

  /** Removes the tabs that have stopped from the profile. It costs a round trip. */
  refreshSession(): void {
    this.profile.updateSession(readSession(this.runtime));
  }

  /** Removes the tabs that have stopped, and asks for `lock_released` when the next one does. */
  watchOtherTabs(): void {
    if (this.#isWatching || this.profile.tabs.size === 1) return;
    this.#isWatching = true;
    this.runtime.emitEffect({ type: "watch_locks" });
    this.refreshSession();
  }

  /** Tells the oracles whether a freeze of this tab can make the others wait for a lock. */
  recordLockRequest(request: object, isActive: boolean): void {
    if (!this.runtime.contract.survivedFaults?.includes("tab")) return;
    const wasUsingLock = this.#lockRequests.size > 0;
    if (isActive) this.#lockRequests.add(request);
    else this.#lockRequests.delete(request);
    const isUsingLock = this.#lockRequests.size > 0;
    if (isUsingLock === wasUsingLock) return;
    this.runtime.emitEffect({ type: "report_lock_use", is_using_lock: isUsingLock });
  }

  queueTask(task: () => void): void {
    this.#pacer.queueTask(task);
  }

  /** Runs `task` in `receiver`, after the earlier tasks from this tab. `subject` is for the trace. */
  postTask(receiver: Tab, subject: string, task: () => void): void {
    if (receiver === this) return this.#pacer.queueMessage(task);
    if (!this.profile.tabs.has(receiver)) return;
    const id = ++this.profile.lastId;
    receiver.#inbox.set(id, task);
    this.runtime.emitEffect({
      type: "notify_processes",
      payload: `${id} ${subject}`,
    });
  }
}

const profiles = new Map<string, Profile>();
const tabs = new WeakMap<Runtime, Tab>();

/** Returns the tab in which `realm` runs. The first call of a process adds it to the profile. */
export function getTab(realm: RealmServices): Tab {
  const { runtime, identity } = realm;
  let tab = tabs.get(runtime);
  if (tab) return tab;
  const session = readSession(runtime);
  // Each service has its own device, and the instance that runs on no node has the start number 0.
  const isClient = identity.node !== "backend";
  const device = session.own_start ? `${identity.node} ${isClient ? "" : identity.name}` : "";
  let profile = profiles.get(device);
  if (profile?.sessionNumber !== session.number) profile = new Profile(session);
  profiles.set(device, profile);
  profile.updateSession(session);
  tab = new Tab(realm.page, profile, session.own_start);
  tabs.set(runtime, tab);
  profile.events.emit("tab_started", tab);
  return tab;
}
