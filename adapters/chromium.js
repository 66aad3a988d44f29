// Opens a page of a loopback server in real Chromium, for the adapters' reproduce.js.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const FLAGS = [
  ...["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"],
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];
const PAGE = '<!doctype html><script type="module" src="/page.js"></script>';
const CONTENT_TYPES = new Map([
  [".js", "text/javascript"],
  [".wasm", "application/wasm"],
]);

/**
 * Runs `/page.js` with the command-line argument as its query, prints what it posts to `/result`, and exits.
 * @param {import("node:http").Server} server
 * @param {Record<string, () => unknown>} routes The content at each path.
 */
export async function printPageResult(server, routes) {
  /** @type {Promise<string>} */
  const result = new Promise((resolve) => {
    server.on("request", (request, response) => {
      const [route] = String(request.url).split("?");
      if (route === "/result") return resolve(text(request));
      response.setHeader("content-type", CONTENT_TYPES.get(path.extname(route)) ?? "text/html");
      void Promise.resolve(route in routes ? routes[route]() : PAGE).then((body) =>
        response.end(body),
      );
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const profile = mkdtempSync(path.join(tmpdir(), "chromium-"));
  const parameters = [
    ...FLAGS,
    `--user-data-dir=${profile}`,
    `http://127.0.0.1:${port}/?${process.argv[2]}`,
  ];
  const browser = spawn(process.env.CHROMIUM ?? "chromium", parameters, { stdio: "ignore" });
  console.log(await Promise.race([result, sleep(180_000, "the page has reported no result")]));
  browser.kill();
  // Its child processes still write to the profile for a moment.
  await sleep(3000);
  rmSync(profile, { recursive: true, force: true });
  process.exit(0);
}
