/** Makes one script of each test file in a checkout of web-platform-tests. */

import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";

import type { TestFile } from "./runner.js";

const DIRECTORIES = [
  "IndexedDB",
  "fs",
  "web-locks",
  "webmessaging",
  "webstorage",
  ...["body", "headers", "request", "response"].map((name) => `fetch/api/${name}`),
];
const TEST_PATH = /\.(any\.js|window\.js|worker\.js|html?)$/;
/** A `.sub.` file needs the suite's own server, with several domains. */
const EXCLUDED_PATH =
  /\/(resources|support|crashtests)\/|-manual\.|\.sub\.|\.tentative\.|idlharness/;
/** The simulation has no frames, popups or messages between windows. */
const USES_WINDOWS = /iframe|window\.open\(|RemoteContext|(?<![.\w])(window\.)?postMessage\(/i;

/** The harness must use no document, and accept the host's errors, which have another `constructor`. */
function readHarness(checkout: string): string {
  return readFileSync(join(checkout, "resources/testharness.js"), "utf8")
    .replace("= create_test_environment();", "= new ShellTestEnvironment();")
    .replaceAll("'document' in global_scope", "false")
    .replaceAll("e.constructor === constructor", "e instanceof constructor");
}

function readTestFile(checkout: string, path: string, harness: string): TestFile | undefined {
  const text = readFileSync(join(checkout, path), "utf8");
  const readScript = (url = ""): string =>
    /testharness|testdriver/.test(url)
      ? ""
      : readFileSync(join(checkout, url.startsWith("/") ? "" : dirname(path), url), "utf8");
  const isWorker = path.endsWith(".worker.js");
  if (USES_WINDOWS.test(text) || /META: global=(?!.*window)/.test(text)) return undefined;
  let scripts: string[];
  if (isWorker) {
    scripts = [
      text.replace(/importScripts\(["'](.*?)["']\)/g, (_, url: string) => readScript(url)),
    ];
  } else if (path.endsWith(".js")) {
    scripts = [
      ...Array.from(text.matchAll(/META: script=(\S+)/g), ([, url]) => readScript(url)),
      text,
    ];
  } else {
    if (!text.includes("testharness.js")) return undefined;
    scripts = Array.from(
      text.matchAll(/<script([^>]*)>(.*?)<\/script>/gs),
      ([, attributes = "", code = ""]) => {
        const url = /src=["']?([^"'\s]+)/.exec(attributes)?.[1];
        return url ? readScript(url) : code;
      },
    );
  }
  return { path, isWorker, source: [harness, "registerCallbacks()", ...scripts].join("\n;\n") };
}

export function listTestFiles(checkout: string, filter: RegExp): TestFile[] {
  const harness = readHarness(checkout);
  return DIRECTORIES.flatMap((directory) =>
    readdirSync(join(checkout, directory), { recursive: true }).map((name) =>
      join(directory, String(name)),
    ),
  )
    .filter((path) => TEST_PATH.test(path) && !EXCLUDED_PATH.test(path) && filter.test(path))
    .sort()
    .flatMap((path) => readTestFile(checkout, path, harness) ?? []);
}
