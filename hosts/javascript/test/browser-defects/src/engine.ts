/**
 * An engine that uses one `feature` of a browser for its edits. With `defect=on`, it relies on a
 * guarantee that Chromium does not give.
 */

import { ALL_FAULTS, type ClientNode, defineEngine } from "syncsim";

interface Feature {
  /** The IDs of the edits. */
  state: number[];
  applyEdit(id: number): Promise<unknown>;
}

const sleep = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));
const parseState = (text: string | undefined) => JSON.parse(text || "[]") as number[];

async function startWritableStream(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const root = await navigator.storage.getDirectory();
  const file = await root.getFileHandle("state", { create: true });
  const state = parseState(await (await file.getFile()).text());
  let lastWrite = Promise.resolve();
  async function writeState(): Promise<void> {
    const stream = await file.createWritable();
    await stream.write(JSON.stringify(state));
    await stream.close();
  }
  return {
    state,
    async applyEdit(id) {
      state.push(id);
      await (lastWrite = lastWrite.then(writeState));
      if (!hasDefect) await sleep(40_000);
      node.acknowledgeEdit(id, "local");
    },
  };
}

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

const FEATURES = {
  frozen_lock: startFrozenLock,
  reload: startReload,
  writable_stream: startWritableStream,
  cookie: startCookie,
  post: startPost,
  counter: startCounter,
};

export default defineEngine({
  name: "browser-defects",
  model: "custom",
  options: { feature: "cookie", defect: "off" },
  contract: ({ feature }) => ({
    editKinds: ["add"],
    acknowledgementLevels: feature === "post" || feature === "counter" ? [] : ["local"],
    survivedFaults: [...ALL_FAULTS, "tab"],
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
