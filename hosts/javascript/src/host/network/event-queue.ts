/**
 * The events of one connection, in order. All messages that arrive during a blocking sync reach the
 * next handler together, and the disk keeps an undo record of each write until its sync completes.
 * So a handler that has made many such syncs leaves the remaining events to a later one.
 */

import type { RealmServices } from "../active-realm.js";

export class EventQueue {
  readonly #realm: RealmServices;
  readonly #backlog: (() => void)[] = [];

  constructor(realm: RealmServices) {
    this.#realm = realm;
  }

  queueEvent(dispatchEvent: () => void): void {
    this.#realm.runtime.tasks.queueTask(() => {
      if (this.#backlog.length === 0 && !this.#realm.runtime.isAtSyncLimit) dispatchEvent();
      else if (this.#backlog.push(dispatchEvent) === 1) this.#drainBacklog();
    });
  }

  #drainBacklog(): void {
    if (this.#realm.runtime.isAtSyncLimit) {
      this.#realm.timers.startNamedTimer("backlog of a connection", () => this.#drainBacklog(), 1);
      return;
    }
    const dispatchEvent = this.#backlog.shift();
    if (this.#backlog.length > 0) this.#realm.runtime.tasks.queueTask(() => this.#drainBacklog());
    dispatchEvent?.();
  }
}
