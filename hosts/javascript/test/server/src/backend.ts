/** The service `api` forwards requests to `store`, which appends each new card to a file. */

import assert from "node:assert";
import { once } from "node:events";
import { promises as fs, readFileSync } from "node:fs";
import { createServer, type IncomingMessage, request, type ServerResponse } from "node:http";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { json } from "node:stream/consumers";

import type { BackendNode } from "syncsim";
import { WebSocketServer } from "ws";

import { summary } from "../vendor/index.cjs";

const STORE_PORT = 5000;

function forwardRequest(incoming: IncomingMessage, outgoing: ServerResponse): void {
  const options = { method: incoming.method, agent: false };
  const upstream = request(`http://store:${STORE_PORT}${incoming.url ?? ""}`, options);
  upstream.on("response", (response) => pipeline(response, outgoing, () => undefined));
  upstream.on("error", () => outgoing.destroy());
  pipeline(incoming, upstream, () => undefined);
}

function startApi(): void {
  const server = createServer(forwardRequest).listen(8080);
  new WebSocketServer({ server }).on("connection", (socket) => {
    socket.on("error", console.error).on("message", (data: Buffer) => socket.send(data));
  });
}

/** The build's files lie over the disk, which has the log. */
async function checkAssets(): Promise<void> {
  const asset = join(__dirname, "settings.json");
  const attempts = await Promise.allSettled([
    fs.writeFile(asset, ""),
    fs.unlink(asset),
    fs.rename(asset, `${asset}.old`),
    fs.rmdir(__dirname),
    fs.mkdir(__dirname),
  ]);
  const codes = attempts.map(
    (attempt) => attempt.status === "rejected" && (attempt.reason as NodeJS.ErrnoException).code,
  );
  assert.equal(codes.join(), "EROFS,EROFS,EROFS,EROFS,EEXIST");
  assert.ok((await fs.readdir(__dirname)).includes("settings.json"));
}

async function startStore(defect: string): Promise<void> {
  const settings = readFileSync(new URL("settings.json", import.meta.url), "utf8");
  const log = await fs.open(
    join(__dirname, (JSON.parse(settings) as { logPath: string }).logPath),
    "a+",
  );
  // A torn write leaves an invalid line, and each write starts a new one.
  const cards = new Set((await log.readFile("utf8")).match(/^\d+\/card \d+;$/gm));
  await log.sync();
  // A failure after a refused write is `unsupported`.
  if (!defect) await checkAssets();

  async function answerRequest(incoming: IncomingMessage, outgoing: ServerResponse): Promise<void> {
    const received = (await json(incoming).catch(() => [])) as string[];
    const newCards = received.filter((card) => !cards.has(card));
    if (newCards.length > 0) {
      await log.appendFile(`\n${newCards.join("\n")}\n`);
      if (defect !== "no_fsync") await log.sync();
      for (const card of newCards) cards.add(card);
    }
    outgoing.end(JSON.stringify([...cards]));
  }
  await once(
    createServer((...exchange) => void answerRequest(...exchange)).listen(STORE_PORT),
    "listening",
  );
}

export async function startBackend(node: BackendNode<"defect">): Promise<void> {
  node.assertAlways(
    "the backend is Node",
    typeof window === "undefined" && "node" in process.versions,
  );
  node.assertAlways("an old package runs", summary === "hello MODULE_NOT_FOUND");
  if (node.processName === "api") startApi();
  else await startStore(node.options.defect);
}
