/**
 * The requests for one lock, in their order. A burst of edits queues thousands of IndexedDB
 * transactions, so each operation takes constant time for each request that it grants.
 */

import type { LockMode } from "../messages.js";

export interface QueueEntry<Request> {
  readonly request: Request;
  readonly mode: LockMode;
  isHolder: boolean;
  previous: QueueEntry<Request> | undefined;
  next: QueueEntry<Request> | undefined;
}

export class LockQueue<Request> {
  /** The holders come first. */
  #first: QueueEntry<Request> | undefined;
  #last: QueueEntry<Request> | undefined;
  #firstWaiting: QueueEntry<Request> | undefined;

  get isEmpty(): boolean {
    return !this.#first;
  }

  /** Returns true if a new request in `mode` would hold the lock at once. */
  isAvailable(mode: LockMode): boolean {
    return !this.#firstWaiting && (!this.#first || this.#sharesWithHolders(mode));
  }

  addRequest(request: Request, mode: LockMode): QueueEntry<Request> {
    const isHolder = this.isAvailable(mode);
    const entry = { request, mode, isHolder, previous: this.#last, next: undefined };
    if (this.#last) this.#last.next = entry;
    this.#first ??= entry;
    this.#last = entry;
    if (!isHolder) this.#firstWaiting ??= entry;
    return entry;
  }

  /** Returns the requests that now hold the lock and did not before. */
  removeEntry(entry: QueueEntry<Request>): Request[] {
    const { previous, next } = entry;
    if (previous) previous.next = next;
    else this.#first = next;
    if (next) next.previous = previous;
    else this.#last = previous;
    let waiting = this.#firstWaiting === entry ? next : this.#firstWaiting;
    const holders: Request[] = [];
    for (; waiting; waiting = waiting.next) {
      if (waiting !== this.#first && !this.#sharesWithHolders(waiting.mode)) break;
      waiting.isHolder = true;
      holders.push(waiting.request);
    }
    this.#firstWaiting = waiting;
    return holders;
  }

  listRequests(): Request[] {
    const requests: Request[] = [];
    for (let entry = this.#first; entry; entry = entry.next) requests.push(entry.request);
    return requests;
  }

  #sharesWithHolders(mode: LockMode): boolean {
    return mode === "shared" && this.#first?.mode === "shared";
  }
}
