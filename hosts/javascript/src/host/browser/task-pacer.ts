/**
 * Makes a long sequence of tasks take virtual time. Tasks are otherwise instantaneous, so a loop
 * through messages or IndexedDB requests would starve the timer or the response that it waits for.
 */

import type { RealmServices } from "../active-realm.js";

/** The tasks that a handler runs without a delay. A large IndexedDB transaction has thousands. */
const MAX_TASK_COUNT = 50_000;
/** The message tasks among them. */
const MAX_MESSAGE_COUNT = 500;
/** The rate after either limit. Chromium runs about as many messages of a port. */
const TASKS_PER_MILLISECOND = 100;

export class TaskPacer {
  readonly #page: RealmServices;
  /** The tasks that wait for the next millisecond. Later tasks stay behind them. */
  #backlog: (() => void)[] = [];
  /** The `handlerCount` of the handler that ran the last backlog. */
  #pacedHandler = 0;
  /** The `handlerCount` of the handler that `#messageCount` belongs to. */
  #countedHandler = 0;
  #messageCount = 0;

  constructor(page: RealmServices) {
    this.#page = page;
  }

  queueTask(task: () => void): void {
    const { runtime } = this.#page;
    const isPaced = runtime.handlerCount === this.#pacedHandler;
    const maxTaskCount = isPaced ? TASKS_PER_MILLISECOND : MAX_TASK_COUNT;
    if (this.#backlog.length > 0 || runtime.handlerTaskCount >= maxTaskCount) this.#delayTask(task);
    else runtime.tasks.queueTask(task);
  }

  queueMessage(task: () => void): void {
    const { handlerCount } = this.#page.runtime;
    if (handlerCount !== this.#countedHandler) this.#messageCount = 0;
    this.#countedHandler = handlerCount;
    if (++this.#messageCount > MAX_MESSAGE_COUNT) this.#delayTask(task);
    else this.queueTask(task);
  }

  #delayTask(task: () => void): void {
    if (this.#backlog.push(task) > 1) return;
    this.#page.timers.startNamedTimer("task of a polling loop", () => this.#runBacklog(), 1);
  }

  #runBacklog(): void {
    const { runtime } = this.#page;
    this.#pacedHandler = runtime.handlerCount;
    for (const task of this.#backlog) runtime.tasks.queueTask(task);
    this.#backlog = [];
  }
}
