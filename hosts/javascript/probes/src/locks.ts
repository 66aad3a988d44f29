/** Web Locks. */

import { captureOutcome, type Probes } from "./probe.js";
import { callWorker, startWorker } from "./worker-client.js";

/** Returns, once the lock is granted, the function that releases it and the outcome of the request. */
function holdLock(name: string, options: LockOptions = {}) {
  return new Promise<{ release: () => void; outcome: Promise<unknown> }>((resolve) => {
    const outcome: Promise<unknown> = captureOutcome(() =>
      navigator.locks.request(
        name,
        options,
        () => new Promise<void>((release) => resolve({ release, outcome })),
      ),
    );
  });
}

const probeLock = (name: string, mode: LockMode = "exclusive") =>
  navigator.locks.request(
    name,
    { mode, ifAvailable: true },
    (lock) => lock && [lock.name, lock.mode],
  );

export const LOCK_PROBES: Probes = {
  async locks_are_granted_in_the_order_of_their_requests() {
    const order: string[] = [];
    const first = await holdLock("order", { mode: "shared" });
    const results: unknown[] = [await probeLock("order", "shared"), await probeLock("order")];
    const waiting = (["exclusive", "shared"] as const).map((mode) =>
      navigator.locks.request("order", { mode }, () => order.push(mode)),
    );
    results.push(await probeLock("order", "shared"));
    const { held = [], pending = [] } = await navigator.locks.query();
    results.push([held, pending].map((locks) => locks.map(({ name, mode }) => [name, mode])));
    first.release();
    return [results, await Promise.all(waiting), order];
  },
  async lock_request_can_be_aborted_or_steal() {
    const first = await holdLock("steal");
    const controller = new AbortController();
    const aborted = captureOutcome(() =>
      navigator.locks.request("steal", { signal: controller.signal }, () => 1),
    );
    const waiting = navigator.locks.request("steal", () => "after the thief");
    controller.abort();
    const thief = await holdLock("steal", { steal: true });
    const results = [await aborted, await first.outcome, await probeLock("steal")];
    thief.release();
    return [results, await waiting];
  },
  async lock_is_released_after_an_exception() {
    return [
      await captureOutcome(() => navigator.locks.request("throws", () => void JSON.parse("{"))),
      await navigator.locks.request("throws", () => "granted"),
      await captureOutcome(() => navigator.locks.request("-reserved", () => 1)),
      await captureOutcome(() =>
        navigator.locks.request("a", { steal: true, mode: "shared" }, () => 1),
      ),
    ];
  },
  async terminated_worker_releases_its_locks() {
    const worker = startWorker();
    await callWorker(worker, "holdLock", "leader");
    const whileRunning = await probeLock("leader");
    const successor = navigator.locks.request("leader", () => "granted");
    worker.terminate();
    return [whileRunning, await successor];
  },
};
