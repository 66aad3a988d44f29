/** The compiled scripts of the build. Each is compiled once, and evaluated in many contexts. */

import { readFileSync } from "node:fs";
import { Script } from "node:vm";

const scripts = new Map<string, Script>();

export function getScript(fileName: string): Script {
  let script = scripts.get(fileName);
  if (!script) {
    script = new Script(readFileSync(fileName, "utf8"), { filename: fileName });
    scripts.set(fileName, script);
  }
  return script;
}
