/**
 * Prints the result of each probe on real Node, or with the arguments `CHROMIUM PAGE_SCRIPT` in that
 * browser. The server is on a loopback port of this process, and files go to the working directory.
 */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { Server } from "node:http";
import type { AddressInfo } from "node:net";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";

import { runChromium } from "./chromium.js";
import { NODE_PROBES } from "./node-probes.js";
import { runProbes } from "./probe.js";
import { listNodeMemberLines } from "./scope-members.js";
import { createProbeServer, ROUTES } from "./server.js";

async function listenOnLoopback(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function runInChromium(host: string, program: string, script: string): Promise<string> {
  ROUTES.page = (_, response) =>
    response
      .setHeader("content-type", "text/html; charset=utf-8")
      .end('<script type="module" src="/script"></script>');
  ROUTES.script = (_, response) =>
    response.setHeader("content-type", "text/javascript").end(readFileSync(script));
  ROUTES["worker-script.ts"] = (_, response) =>
    response
      .setHeader("content-type", "text/javascript")
      .end(readFileSync(join(dirname(script), "worker-script.js")));
  const results = new Promise<string>((resolve) => {
    ROUTES.results = (request) => resolve(text(request));
  });
  return runChromium(program, `http://${host}/page`, results);
}

async function printResults(program?: string, script = ""): Promise<void> {
  const host = await listenOnLoopback(createProbeServer());
  const results = program
    ? await runInChromium(host, program, script)
    : [...(await runProbes(NODE_PROBES, host)), ...listNodeMemberLines()].join("\n");
  process.stdout.write(`${results}\n`, () => process.exit(0));
}

void printResults(...process.argv.slice(2));
