/** Ports, broadcasts and workers. */

import { getItems, openDatabase, waitForRequest } from "./indexed-db.js";
import { describeReturnedClasses, captureOutcome, type Probes, waitForEvent } from "./probe.js";
import { callWorker, connectSharedWorker, receiveMessage, startWorker } from "./worker-client.js";

/** Repeats `runStep` until a timer of 20 ms fires, and returns whether it has within `maxStepCount`. */
async function pollForTimer(maxStepCount: number, runStep: () => Promise<unknown>) {
  const timer = { hasFired: false };
  setTimeout(() => (timer.hasFired = true), 20);
  for (let count = 0; count < maxStepCount && !timer.hasFired; count++) await runStep();
  return timer.hasFired;
}

export const MESSAGING_PROBES: Probes = {
  message_loop_does_not_starve_timers() {
    const { port1, port2 } = new MessageChannel();
    return pollForTimer(
      40_000,
      () =>
        new Promise((resolve) => {
          port2.onmessage = resolve;
          port1.postMessage(null);
        }),
    );
  },
  async long_message_sequence_keeps_its_order() {
    const { port1, port2 } = new MessageChannel();
    const received: unknown[] = [];
    for (let index = 0; index < 3000; index++) port1.postMessage(index);
    await new Promise((resolve) => {
      port2.onmessage = ({ data }) => received.push(data) === 3000 && resolve(null);
    });
    return received.every((value, index) => value === index);
  },
  async indexed_db_loop_does_not_starve_timers() {
    const database = await openDatabase("polled");
    return pollForTimer(40_000, () => waitForRequest(getItems(database).count()));
  },
  async port_queues_copies_until_it_is_started() {
    const { port1, port2 } = new MessageChannel();
    const list = [1];
    const buffer = new ArrayBuffer(4);
    port1.postMessage(list);
    list.push(2);
    port1.postMessage(buffer, { transfer: [buffer] });
    port1.postMessage(undefined);
    port1.close();
    const messages: unknown[] = [];
    await new Promise((resolve) => {
      port2.onmessage = ({ data }) => messages.push(data) === 3 && resolve(null);
    });
    return [
      messages[0],
      buffer.byteLength,
      (messages[1] as ArrayBuffer).byteLength,
      typeof messages[2],
    ];
  },
  async port_keeps_its_queue_in_a_transfer() {
    const carrier = new MessageChannel();
    const { port1, port2 } = new MessageChannel();
    port1.postMessage("early");
    const errors = [
      await captureOutcome(() => carrier.port1.postMessage(port2)),
      await captureOutcome(() => carrier.port1.postMessage(() => 1)),
    ];
    carrier.port1.postMessage(new Map([["port", port2]]), [port2]);
    errors.push(await captureOutcome(() => carrier.port1.postMessage(null, [port2])));
    carrier.port2.start();
    const event = await waitForEvent<MessageEvent<Map<string, MessagePort>>>(
      carrier.port2,
      "message",
    );
    const port = event.data.get("port") as MessagePort;
    port.start();
    return [
      errors,
      port === event.ports[0],
      port instanceof MessagePort,
      await receiveMessage(port),
    ];
  },
  async broadcast_reaches_the_other_open_channels_of_its_name() {
    const received: unknown[] = [];
    const [sender, closed, , , last] = ["a", "a", "b", "a", "a"].map((name, index) => {
      const channel = new BroadcastChannel(name);
      channel.onmessage = ({ data }) => received.push([index, data]);
      return channel;
    }) as [BroadcastChannel, BroadcastChannel, unknown, unknown, BroadcastChannel];
    sender.postMessage({ count: 1 });
    closed.close();
    await receiveMessage(last);
    return [received.sort(), await captureOutcome(() => closed.postMessage(1))];
  },
  async worker_has_its_own_global_scope(host) {
    const worker = startWorker();
    const broadcast = receiveMessage(new BroadcastChannel("worker"));
    await callWorker(worker, "broadcast", "worker");
    return [
      await callWorker(worker, "describeScope"),
      await callWorker(worker, "describeValue", new Map()),
      await callWorker(worker, "fetchStatus", `http://${host}/echo`),
      await broadcast,
    ];
  },
  worker_and_page_get_their_own_classes: () =>
    Promise.all([callWorker(startWorker(), "describeReturnedClasses"), describeReturnedClasses()]),
  worker_gets_its_own_classes_after_events: (host) =>
    callWorker(startWorker(), "describeClassesAfterEvents", host),
  async worker_reports_an_exception_to_its_owner() {
    const worker = startWorker();
    worker.onerror = (event) => event.preventDefault();
    const report = waitForEvent<ErrorEvent>(worker, "error");
    await callWorker(worker, "throwLater");
    return [(await report).message.includes("JSON"), await callWorker(worker, "describeValue", 1)];
  },
  async workers_isolate_their_indexed_db_transactions(): Promise<unknown> {
    const workers = [startWorker(), startWorker(), startWorker()];
    await Promise.all(
      [...workers, ...workers].map((worker) => callWorker(worker, "incrementItem", "counter")),
    );
    return waitForRequest(getItems(await openDatabase("counter", 2, () => undefined)).get(1));
  },
  async shared_worker_runs_once_for_each_name() {
    const results: unknown[] = [];
    for (const name of ["first", "first", "second"]) {
      const { port } = connectSharedWorker(name);
      port.start();
      results.push(await receiveMessage(port));
    }
    return results;
  },
};
