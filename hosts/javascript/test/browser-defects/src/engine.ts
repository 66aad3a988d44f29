/**
 * An engine that uses one `feature` of a browser for its edits. With `defect=on`, it relies on a
 * guarantee that Chromium does not give.
 */

import { ALL_FAULTS, type ClientNode, defineEngine } from "syncsim";

import {
  type Feature,
  openDatabase,
  parseState,
  putRecord,
  sleep,
  startBlob,
  startDefaultCommit,
  startLargeValue,
  startLocalStorage,
  startNewFile,
  startOverwrite,
  startReplacement,
  startRetry,
  startUpgrade,
  startWritableStream,
  waitForRequest,
} from "./storage.js";

function startCookie(node: ClientNode, hasDefect: boolean): Feature {
  const state = parseState(document.cookie.split("=")[1]);
  return {
    state,
    async applyEdit(id) {
      state.push(id);
      document.cookie = `state=${JSON.stringify(state)}; max-age=30000000`;
      await sleep(hasDefect ? 5000 : 40_000);
      node.acknowledgeEdit(id, "local");
    },
  };
}

/** An edit must change the state, so the features that store no edits show each for a second. */
function createTransientState(): Feature {
  const state: number[] = [];
  return {
    state,
    async applyEdit(id) {
      state.push(id);
      await sleep(1000);
      state.pop();
    },
  };
}

/** The client posts each ID once, and never retries. */
function startPost(): Feature {
  async function postIds(): Promise<void> {
    for (let count = 0; count < 200; count++) {
      await fetch("/ids", { method: "POST", body: crypto.randomUUID() }).catch(() => undefined);
    }
  }
  void postIds();
  return createTransientState();
}

/** All tabs increment a counter at the same times, under a Web Lock. */
function startCounter(node: ClientNode, hasDefect: boolean): Feature {
  async function allocateId(): Promise<void> {
    const id = String(Number(localStorage.getItem("counter")) + 1);
    localStorage.setItem("counter", id);
    node.assertAlways("each ID is allocated once", !node.storage.get(id));
    node.storage.put(id, "allocated");
    if (!hasDefect) await sleep(100);
  }
  async function allocateIds(): Promise<void> {
    for (let count = 0; count < 20; count++) {
      await sleep(5000 - (Date.now() % 5000));
      const writer = `${node.processName} in round ${count}`;
      localStorage.setItem("writer", writer);
      node.storage.put("writer", writer);
      await navigator.locks.request("counter", allocateId);
      await sleep(100);
      const hasConverged = localStorage.getItem("writer") === node.storage.getText("writer");
      node.assertAlways("each tab has the last of concurrent writes", hasConverged);
    }
  }
  void allocateIds();
  return createTransientState();
}

/** The page reloads itself after each edit. The defect keeps the edits in memory. */
function startReload(node: ClientNode, hasDefect: boolean): Feature {
  const readState = () => parseState(node.storage.getText("state"));
  const state = readState();
  return {
    state,
    async applyEdit(id) {
      state.push(id);
      if (!hasDefect) node.storage.put("state", JSON.stringify([...readState(), id]));
      await node.storage.sync();
      node.acknowledgeEdit(id, "local");
      location.reload();
    },
  };
}

/**
 * An edit waits for a Web Lock that some tab always holds, so a frozen tab delays it. The defect
 * instead waits, without a lock, until the edit is older than the `persistenceDelay`.
 */
function startFrozenLock(node: ClientNode, hasDefect: boolean): Feature {
  const readState = () => parseState(node.storage.getText("state"));
  async function holdLock(): Promise<void> {
    do await navigator.locks.request("state", () => sleep(2000));
    while (!hasDefect);
  }
  void holdLock();
  return {
    get state() {
      return readState();
    },
    async applyEdit(id) {
      node.storage.put("state", JSON.stringify([...readState(), id]));
      await (hasDefect ? sleep(400_000) : navigator.locks.request("state", () => undefined));
      await node.storage.sync();
      node.acknowledgeEdit(id, "local");
    },
  };
}

/** The defect expects `listNames` to sort the names that `addName` has got. */
function createListingFeature(
  addName: (name: string) => unknown,
  listNames: () => string[] | Promise<string[]>,
) {
  return async (node: ClientNode, hasDefect: boolean): Promise<Feature> => {
    const names = Array.from("abcdefgh");
    for (const name of names) await addName(name);
    const listed = await listNames();
    node.assertAlways("the order is stable", listed.join() === (await listNames()).join());
    node.assertAlways(
      "the names ascend",
      (hasDefect ? listed : listed.sort()).join() === names.join(),
    );
    return createTransientState();
  };
}

async function listRootNames(): Promise<string[]> {
  const names: string[] = [];
  for await (const name of (await navigator.storage.getDirectory()).keys()) names.push(name);
  return names;
}

/** Two timers increment a counter 1 ms apart, each in two transactions. The defect has no lock. */
async function startTransactions(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const database = await openDatabase();
  const readCount = async () =>
    Number(
      (await waitForRequest(database.transaction("records").objectStore("records").get(0))) ?? 0,
    );
  const increment = async () => putRecord(database, 0, (await readCount()) + 1, "default");
  async function incrementAfter(millis: number): Promise<void> {
    await sleep(millis);
    await (hasDefect ? increment() : navigator.locks.request("counter", increment));
  }
  async function incrementInRounds(): Promise<void> {
    for (let round = 0; round < 50; round++) {
      const oldCount = await readCount();
      await Promise.all([incrementAfter(100), incrementAfter(101)]);
      node.assertAlways("each increment counts", (await readCount()) === oldCount + 2);
    }
  }
  void incrementInRounds();
  return createTransientState();
}

/** These features store no edits. */
const TRANSIENT_FEATURES = {
  post: startPost,
  counter: startCounter,
  transactions: startTransactions,
  local_storage_listing: createListingFeature(
    (name) => localStorage.setItem(name, ""),
    () => Object.keys(localStorage),
  ),
  opfs_listing: createListingFeature(
    async (name) => (await navigator.storage.getDirectory()).getFileHandle(name, { create: true }),
    listRootNames,
  ),
};

const FEATURES = {
  ...TRANSIENT_FEATURES,
  frozen_lock: startFrozenLock,
  reload: startReload,
  writable_stream: startWritableStream,
  replacement: startReplacement,
  new_file: startNewFile,
  large_value: startLargeValue,
  blob: startBlob,
  default_commit: startDefaultCommit,
  upgrade: startUpgrade,
  overwrite: startOverwrite,
  retry: startRetry,
  local_storage: startLocalStorage,
  cookie: startCookie,
};

export default defineEngine({
  name: "browser-defects",
  model: "custom",
  options: { feature: "cookie", defect: "off" },
  contract: ({ feature }) => ({
    editKinds: ["add"],
    acknowledgementLevels: feature in TRANSIENT_FEATURES ? [] : ["local"],
    survivedFaults: feature === "retry" ? ["storage_error"] : [...ALL_FAULTS, "tab"],
  }),
  startBackend(node) {
    const ids: string[] = [];
    node.serveHttp(async (request) => {
      const id = await request.text();
      if (node.options.defect === "on" || !ids.includes(id)) ids.push(id);
      node.assertAlways("each POST is applied once", new Set(ids).size === ids.length);
      await sleep(500);
      return new Response(null, { status: 204 });
    });
  },
  async startClient(node) {
    const startFeature = FEATURES[node.options.feature as keyof typeof FEATURES];
    const feature = await startFeature(node, node.options.defect === "on");
    return {
      applyEdit: (_, edit) => void feature.applyEdit(edit.id),
      readState: () => feature.state,
    };
  },
  checkDurability(state: number[], edits) {
    const lost = edits.find(
      (edit) => edit.acknowledgement && edit.requirement === "required" && !state.includes(edit.id),
    );
    return lost && { kind: "missing_edit", message: `edit ${lost.id} is absent`, edit: lost.id };
  },
});
