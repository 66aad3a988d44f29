/** Runs the test files in Chromium. Each has a frame with an origin of its own, and so its own storage. */

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";

import { runChromium } from "../chromium.js";
import type { TestFile, TestResult } from "./runner.js";

const MAIN_PAGE = `<body><script>
  async function runFiles() {
    for (let url; (url = await (await fetch("/next", { method: "POST" })).text()); ) {
      const frame = document.body.appendChild(Object.assign(document.createElement("iframe"), { src: url }));
      await new Promise((resolve) => {
        // A test may break its frame, which then has no results.
        setTimeout(resolve, 40000);
        addEventListener("message", ({ source, data }) => source === frame.contentWindow && data === "end" && resolve());
      });
      frame.remove();
    }
  }
  Promise.all([runFiles(), runFiles(), runFiles()]).then(() => fetch("/end"));
</script>`;
const FRAME_PAGE = `<body><script type="module">
  import { startTestFile } from "/window.js";
  const [results, top, file] = [[], parent, await (await fetch("/file")).json()];
  await new Promise((resolve) => {
    setTimeout(resolve, 30000);
    startTestFile(file, (result) => (result ? results.push(result) : resolve()));
  });
  await fetch("/results", { method: "POST", body: JSON.stringify(results) });
  top.postMessage("end", "*");
</script>`;

/** Returns the origin of a new server on a loopback port. */
async function startServer(
  getContent: (path: string, request: IncomingMessage) => unknown,
): Promise<string> {
  const server = createServer((request, response) => {
    const { pathname } = new URL(request.url ?? "", "http://127.0.0.1");
    response.setHeader(
      "content-type",
      `text/${/\.[jt]s$/.test(pathname) ? "javascript" : "html"}; charset=utf-8`,
    );
    Promise.resolve(getContent(pathname, request)).then(
      (content) => response.end(content),
      () => response.writeHead(404).end(),
    );
  });
  await once(server.unref().listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The working directory has the bundles window.js and worker.js. */
export async function runInChromium(checkout: string, files: TestFile[]): Promise<TestResult[][]> {
  const results: TestResult[][] = [];
  async function serveFile([index, file]: [number, TestFile]): Promise<string> {
    const pagePath = `/${file.path}.page`;
    const origin = await startServer(async (path, request) => {
      if (path === pagePath) return FRAME_PAGE;
      if (path === "/file") return JSON.stringify(file);
      if (path === "/results") return void (results[index] = (await json(request)) as TestResult[]);
      if (path === "/window.js") return readFile("window.js");
      return readFile(path === "/worker.ts" ? "worker.js" : join(checkout, path));
    });
    return origin + pagePath;
  }
  const remaining = [...files.entries()];
  const events = new EventTarget();
  const origin = await startServer((path) => {
    if (path === "/end") events.dispatchEvent(new Event("end"));
    if (path !== "/next") return MAIN_PAGE;
    const entry = remaining.shift();
    return entry && serveFile(entry);
  });
  await runChromium(process.env.CHROMIUM ?? "chromium", origin, once(events, "end"));
  return results;
}
