/** A server of a grow-only set. With `defect=on`, no queue protects the `feature` by which it appends. */

import { constants, promises as fs } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { promisify } from "node:util";
import { gzip } from "node:zlib";

import type { BackendNode } from "syncsim";

const LOG_PATH = "ids.log";
const log = await fs.open(LOG_PATH, constants.O_RDWR | constants.O_CREAT);
let content = "";

const APPENDERS = {
  async positional_write(text: string): Promise<void> {
    await log.write(text, (await log.stat()).size);
  },
  async write_file(text: string): Promise<void> {
    await fs.writeFile(LOG_PATH, (content += text));
  },
  async digest(text: string): Promise<void> {
    const oldContent = content;
    await crypto.subtle.digest("SHA-256", Buffer.from(oldContent));
    await log.write((content = oldContent + text), 0);
  },
  async compression(text: string): Promise<void> {
    const oldContent = content;
    await promisify(gzip)(oldContent);
    await log.write((content = oldContent + text), 0);
  },
};

export function startBackend({ options }: BackendNode): void {
  const feature = options.feature as keyof typeof APPENDERS;
  let queue = Promise.resolve("");
  async function appendIds(ids: number[]): Promise<string> {
    await APPENDERS[feature](ids.map((id) => `<${id}>`).join(""));
    await log.sync();
    return fs.readFile(LOG_PATH, "utf8");
  }
  createServer((request, response) => {
    const handleBody = async (body: unknown) => {
      const append = () => appendIds(body as number[]);
      response.end(await (options.defect === "on" ? append() : (queue = queue.then(append))));
    };
    json(request).then(handleBody, () => undefined);
  }).listen(443);
}
