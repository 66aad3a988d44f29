/**
 * Each tab has four long polls, and posts each edit. With `polls=endless`, the polls of two tabs take all
 * six connections of a browser.
 */

import { defineEngine } from "syncsim";

const POLL_COUNT = 4;
const POLL_MILLIS = 20_000;

const sleep = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));

export default defineEngine({
  name: "connections",
  model: "custom",
  options: { polls: "finite" },
  contract: { editKinds: ["add"], acknowledgementLevels: ["backend"], survivedFaults: ["tab"] },
  startBackend(node) {
    const ids = new Set<number>();
    node.serveHttp(async (request) => {
      if (request.method === "POST") ids.add(Number(await request.text()));
      else if (request.url.endsWith("/poll"))
        await (node.options.polls === "endless"
          ? new Promise(() => undefined)
          : sleep(POLL_MILLIS));
      return Response.json([...ids].sort());
    });
  },
  async startClient(node) {
    let ids: unknown;
    async function loadIds(path: string, init?: RequestInit): Promise<void> {
      ids = await (await fetch(path, init)).json();
    }
    async function pollForever(): Promise<void> {
      for (;;) await loadIds("/poll");
    }
    await loadIds("/ids");
    for (let index = 0; index < POLL_COUNT; index++) void pollForever();
    setInterval(() => void loadIds("/ids"), 60_000);
    return {
      async applyEdit(_, edit) {
        await loadIds("/ids", { method: "POST", body: String(edit.id) });
        node.acknowledgeEdit(edit.id, "backend");
      },
      readState: () => ids,
    };
  },
});
