// The stores and the resource IDs of `node:async_hooks` belong to one process.

import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";

const PROMISE_COUNT = 100_000;

const listValues = (object) => Reflect.ownKeys(object).map((key) => object[key]);

export function enterBackendStore() {
  new AsyncLocalStorage().enterWith("backend");
}

export async function checkAsyncSignals(node) {
  const storage = new AsyncLocalStorage();
  storage.enterWith(node.id);
  const resource = new AsyncResource("reader");
  const values = [resource, Promise.resolve()].flatMap(listValues);
  const ids = values.filter(Number.isInteger).map((id) => id % 2 ** 30);
  const leaks = {
    store: values.includes("backend"),
    // An enabled instance of Node's class adds its symbol to each promise.
    instance_count: Reflect.ownKeys(Promise.resolve()).length > 3,
    resource_id: resource.asyncId() > 2,
    promise_id: ids.some((id) => id >= PROMISE_COUNT),
  };
  for (const [name, hasLeaked] of Object.entries(leaks))
    if (hasLeaked) console.log(`leaked ${name}`);
  for (let count = 0; count < PROMISE_COUNT; count++) void Promise.resolve();
  await new Promise((resolve) => setTimeout(resolve, 1));
  if (storage.getStore() !== node.id) console.log("lost store");
  console.log(`checked ${Object.keys(leaks).length}`);
}
