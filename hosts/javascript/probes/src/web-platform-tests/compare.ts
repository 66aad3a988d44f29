/**
 * `compare CHECKOUT SYNCSIM [PATTERN]` prints each test that passes in Chromium, and in the simulation
 * neither passes nor is `unsupported`. The messages of those tests and the totals go to standard error.
 */

import { findMissingApi } from "../../../src/host/missing-api.js";
import { runInChromium } from "./real.js";
import { runInSimulation, type SimulatedFile } from "./simulated.js";
import { listTestFiles } from "./test-files.js";

const MISSING_API_MESSAGE =
  /[\w.]+ is not (defined|a function|a constructor)|Cannot read properties of undefined \(.*?\)/;

/** The harness catches the exception of a missing API, which makes an engine's failure `unsupported`. */
function isMissingApi(message: string, source: string): boolean {
  const [text = "", type] = MISSING_API_MESSAGE.exec(message) ?? [];
  // The harness reports no line, so each use of `navigator` or `document` is a candidate.
  const listUses = () => source.match(/\b(navigator|document)\.[\w.]+/g)?.join(" ") ?? "";
  return (
    findMissingApi(type === "defined" ? "ReferenceError" : "TypeError", text, listUses) !==
    undefined
  );
}

function classifyTest(name: string, source: string, { results, isUnsupported }: SimulatedFile) {
  // The result without a name is an exception outside all tests.
  const result = results.find((test) => test.name === name) ?? results.find((test) => !test.name);
  if (result?.hasPassed) return { kind: "equal" } as const;
  if (result ? result.message.includes("cannot be simulated") : isUnsupported)
    return { kind: "unsupported" } as const;
  const message = result?.message ?? "no result";
  return { kind: isMissingApi(message, source) ? "unsupported" : "different", message } as const;
}

async function printDifferences(checkout = "", syncsim = "", pattern = ""): Promise<void> {
  const files = listTestFiles(checkout, new RegExp(pattern));
  const [simulated, real] = await Promise.all([
    runInSimulation(checkout, syncsim, files),
    runInChromium(checkout, files),
  ]);
  const counts = { equal: 0, unsupported: 0, different: 0 };
  for (const [index, { path, source }] of files.entries()) {
    const names = real[index]?.filter((test) => test.hasPassed).map((test) => test.name) ?? [];
    for (const name of names.sort()) {
      const { kind, message } = classifyTest(name, source, simulated[index]);
      counts[kind]++;
      if (kind !== "different") continue;
      console.log(path, JSON.stringify(name));
      console.error(path, JSON.stringify(name), JSON.stringify(message));
    }
  }
  if (counts.equal === 0)
    throw new Error(`no test of ${files.length} files passes on both platforms`);
  console.error(`Tests of ${files.length} files that pass in Chromium:`, counts);
}

void printDifferences(...process.argv.slice(2));
