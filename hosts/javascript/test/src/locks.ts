/** Compares the Web Locks of one tab with their specification, on seeded sequences of operations. */

import assert from "node:assert/strict";

import type { Test } from "./platform.js";

const STEP_COUNT = 2000;

interface ModelRequest {
  name: string;
  mode: LockMode;
  isHeld: boolean;
  /** Releases the lock, or withdraws the request. */
  end(): void;
}

const chooseIndex = (count: number) => Math.floor(Math.random() * count);

function requestLock(name: string, mode: LockMode, steal: boolean): ModelRequest {
  const controller = new AbortController();
  const request: ModelRequest = { name, mode, isHeld: false, end: () => controller.abort() };
  const holdLock = () =>
    new Promise<void>((resolve) => Object.assign(request, { isHeld: true, end: resolve }));
  const options = steal ? { steal } : { mode, signal: controller.signal };
  navigator.locks.request(name, options, holdLock).catch(() => undefined);
  return request;
}

function shouldBeHeld(request: ModelRequest, index: number, requests: ModelRequest[]): boolean {
  const isCompatible = ({ name, mode }: ModelRequest) =>
    name !== request.name || (mode === "shared" && request.mode === "shared");
  return requests.slice(0, index).every(isCompatible);
}

export const LOCK_TESTS: Record<string, Test> = {
  async "a lock is held if it is compatible with all earlier requests"() {
    let requests: ModelRequest[] = [];
    for (let step = 0; step < STEP_COUNT; step++) {
      const name = `lock ${chooseIndex(2)}`;
      if (chooseIndex(20) < requests.length) {
        requests.splice(chooseIndex(requests.length), 1)[0]?.end();
      } else if (chooseIndex(20) === 0) {
        const remaining = requests.filter((other) => other.name !== name || !other.isHeld);
        requests = [requestLock(name, "exclusive", true), ...remaining];
      } else {
        requests.push(requestLock(name, chooseIndex(3) === 0 ? "exclusive" : "shared", false));
      }
      await new Promise((resolve) => setTimeout(resolve));
      assert.deepEqual(
        requests.map((request) => request.isHeld),
        requests.map(shouldBeHeld),
      );
    }
  },
};
