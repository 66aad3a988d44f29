/** The script of the dedicated and the shared workers of the probes. */

import { getItems, openDatabase, waitForRequest, writeItems } from "./indexed-db.js";
import { captureOutcome, describeReturnedClasses, waitForEvent } from "./probe.js";
import { listScopeMembers } from "./scope-members.js";

/** The types of the DOM lack what only a worker has. */
interface AccessHandle {
  read(buffer: Uint8Array, options?: { at: number }): number;
  write(buffer: Uint8Array, options?: { at: number }): number;
  truncate(size: number): void;
  getSize(): number;
  flush(): void;
  close(): void;
}

async function openAccessHandle(name: string): Promise<AccessHandle> {
  const file = await (await navigator.storage.getDirectory()).getFileHandle(name, { create: true });
  return (Reflect.get(file, "createSyncAccessHandle") as () => Promise<AccessHandle>).call(file);
}

const COMMANDS = {
  describeScope: () => [
    ...["window", "document", "localStorage", "SharedWorker", "SharedArrayBuffer", "Worker"].map(
      (global) => typeof Reflect.get(globalThis, global),
    ),
    self instanceof (Reflect.get(globalThis, "WorkerGlobalScope") as typeof Object),
    self.name,
  ],
  describeValue: (value: unknown) => [value instanceof Map, value instanceof Object],
  describeReturnedClasses,
  listScopeMembers,
  async describeClassesAfterEvents(host: unknown) {
    const socket = new WebSocket(`ws://${String(host)}/echo`);
    const hasOwnClass = () => new URLSearchParams().getAll("name").constructor === Array;
    await waitForEvent(socket, "open");
    const results = [hasOwnClass()];
    socket.close();
    const broadcast = waitForEvent(new BroadcastChannel("classes"), "message");
    new BroadcastChannel("classes").postMessage(1);
    await broadcast;
    return [...results, hasOwnClass()];
  },
  holdLock: (name: unknown) =>
    new Promise<void>((resolve) => {
      void navigator.locks.request(String(name), () => new Promise(() => resolve()));
    }),
  broadcast: (name: unknown) => new BroadcastChannel(String(name)).postMessage("from worker"),
  throwLater: () => void setTimeout(() => void JSON.parse("{")),
  async fetchStatus(url: unknown) {
    return (await fetch(String(url))).status;
  },
  async incrementItem(name: unknown) {
    const database = await openDatabase(String(name));
    database.onversionchange = () => database.close();
    await writeItems(database, (store) => {
      const request = store.get(1);
      request.onsuccess = () => store.put(Number(request.result ?? 0) + 1, 1);
    });
    return waitForRequest(getItems(database).count());
  },
  async holdAccessHandle(name: unknown) {
    await openAccessHandle(String(name));
  },
  async useAccessHandle(name: unknown) {
    const handle = await openAccessHandle(String(name));
    const buffer = new Uint8Array(8);
    const counts = [
      handle.write(new Uint8Array([1, 2]), { at: 2 }),
      handle.write(new Uint8Array([3, 4])),
    ];
    handle.truncate(5);
    counts.push(
      handle.write(new Uint8Array([5])),
      handle.read(buffer, { at: 1 }),
      handle.read(buffer),
    );
    handle.flush();
    counts.push(handle.getSize());
    handle.close();
    return [counts, [...buffer], await captureOutcome(() => handle.getSize())];
  },
};

export type Command = keyof typeof COMMANDS;

type Call = MessageEvent<{ command: Command; parameter: unknown; reply: { port: MessagePort } }>;

const answerCall = async ({ data: { command, parameter, reply } }: Call) =>
  reply.port.postMessage(await captureOutcome(() => COMMANDS[command](parameter)));
if ("onmessage" in self) self.onmessage = answerCall;

let connectionCount = 0;
self.addEventListener("connect", (event) => {
  for (const port of (event as MessageEvent).ports) {
    port.postMessage([self.name, ++connectionCount]);
    port.onmessage = answerCall;
  }
});
