/** Starts headless Chromium, which can reach nothing but the loopback address. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { resolve } from "node:path";

const FLAGS = [
  ...["--headless", "--no-sandbox", "--no-first-run", "--no-proxy-server", "--disable-gpu"],
  ...["--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage"],
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];

/** Shows `url` until `result` resolves. The profile is in the working directory. */
export async function runChromium<Result>(
  program: string,
  url: string,
  result: Promise<Result>,
): Promise<Result> {
  const browser = spawn(program, [...FLAGS, `--user-data-dir=${resolve("profile")}`, url], {
    stdio: "ignore",
  });
  process.once("exit", () => browser.kill());
  const exit = once(browser, "exit");
  const value = await Promise.race([
    result,
    exit.then(() => Promise.reject(new Error(`${program} has exited`))),
  ]);
  browser.kill();
  await exit;
  return value;
}
