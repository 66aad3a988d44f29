/** The compiled scripts of the build. Each is compiled once, and evaluated in many contexts. */

import { existsSync, readFileSync } from "node:fs";
import { setFlagsFromString } from "node:v8";
import { Script } from "node:vm";

import { createSourceMapComment } from "./inspector.js";

const scripts = new Map<string, Script>();

export function getScript(fileName: string): Script {
  let script = scripts.get(fileName);
  if (!script) {
    script = new Script(readFileSync(fileName, "utf8") + createSourceMapComment(fileName), {
      filename: fileName,
    });
    scripts.set(fileName, script);
  }
  return script;
}

/** Returns the variant of the script `fileName` that bundler/shared-variant.js has written, if there is one. */
export function findSharedScript(fileName: string): Script | undefined {
  const path = `${fileName}.shared`;
  if (scripts.has(path) || !existsSync(path)) return scripts.get(path);
  // The names that V8 infers for anonymous functions may depend on this flag, so it must be that of the plain script.
  const isEager = process.execArgv.includes("--no-lazy");
  if (isEager) setFlagsFromString("--no-lazy");
  try {
    scripts.set(path, new Script(readFileSync(path, "utf8"), { filename: fileName }));
  } finally {
    if (isEager) setFlagsFromString("--lazy");
  }
  return scripts.get(path);
}
