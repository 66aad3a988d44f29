/** The order of event listeners and their microtasks. */

import { openDatabase, waitForEnd } from "./indexed-db.js";
import { captureOutcome, type Probes, waitForEvent } from "./probe.js";

/** Returns the order of three listeners and their microtasks. The second is the handler `onTYPE`. */
async function recordListeners(target: EventTarget, type: string): Promise<string[]> {
  const order: string[] = [];
  const createListener = (name: string) => () => {
    order.push(name);
    queueMicrotask(() => order.push(`microtask of ${name}`));
  };
  target.addEventListener(type, createListener("first"));
  Reflect.set(target, `on${type}`, createListener("handler"));
  target.addEventListener(type, createListener("last"));
  await waitForEvent(target, type);
  return [...order];
}

export const LISTENER_PROBES: Probes = {
  async microtasks_run_between_listeners_of_indexed_db() {
    const database = await openDatabase("listeners");
    const transaction = database.transaction("items", "readwrite");
    return Promise.all([
      recordListeners(transaction.objectStore("items").put(1, 1), "success"),
      recordListeners(transaction, "complete"),
      recordListeners(indexedDB.open("listeners"), "success"),
    ]);
  },
  microtasks_run_between_listeners_of_messages_and_requests(host) {
    const { port1, port2 } = new MessageChannel();
    port1.postMessage(null);
    const request = new XMLHttpRequest();
    request.open("GET", `http://${host}/echo`);
    request.send();
    return Promise.all([
      recordListeners(port2, "message"),
      recordListeners(request, "load"),
      recordListeners(new WebSocket(`ws://${host}/echo`), "open"),
    ]);
  },
  microtasks_wait_for_the_script_that_dispatches() {
    const { port1, port2 } = new MessageChannel();
    return new Promise((resolve) => {
      port2.onmessage = () => {
        resolve(recordListeners(port1, "messageerror"));
        port1.dispatchEvent(new Event("messageerror"));
      };
      port1.postMessage(null);
    });
  },
  async transaction_of_a_listener_is_inactive_in_the_next() {
    const database = await openDatabase("deactivation");
    const request = database.transaction("items").objectStore("items").count();
    let store: IDBObjectStore | undefined;
    request.onsuccess = () => (store = database.transaction("items").objectStore("items"));
    await waitForEvent(request, "success");
    return captureOutcome(() => store?.count().readyState);
  },
  async microtask_can_prevent_the_abort_of_a_transaction() {
    const transaction = (await openDatabase("prevention")).transaction("items", "readwrite");
    transaction.objectStore("items").add(1, 1);
    const end = waitForEnd(transaction);
    (await waitForEvent(transaction.objectStore("items").add(2, 1), "error")).preventDefault();
    return end;
  },
  async rejection_of_a_listener_is_no_exception() {
    const { port1, port2 } = new MessageChannel();
    port2.onmessage = () => Promise.reject(new Error("rejected by a listener"));
    port1.postMessage(null);
    const event = await waitForEvent<PromiseRejectionEvent>(self, "unhandledrejection");
    return String(event.reason);
  },
};
