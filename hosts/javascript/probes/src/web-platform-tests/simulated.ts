/** Runs each test file in an execution of its own. */

import { execFile, execFileSync } from "node:child_process";
import { cpSync, mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import type { TestFile, TestResult } from "./runner.js";

export interface SimulatedFile {
  results: TestResult[];
  isUnsupported: boolean;
}

const JOB_COUNT = 4;
const SCENARIO = 'client_count = 1\nedit_count = 1\nduration = "1m"\n';

async function executeFile(syncsim: string, index: number): Promise<SimulatedFile> {
  const parameters =
    "trace --engine build --scenario scenario.toml --seed 0 --log-only --engine-option";
  // The verdict does not matter, so the exit status is ignored.
  const output = await new Promise<string>((resolve) =>
    execFile(
      syncsim,
      [...parameters.split(" "), `file=${index}`],
      { maxBuffer: 1 << 28 },
      (_, stdout, stderr) => resolve(stdout + stderr),
    ),
  );
  if (!/^(result: |error: (handler_timeout|unsupported))/m.test(output))
    throw new Error(`file ${index} has no result:\n${output}`);
  return {
    results: Array.from(
      output.matchAll(/log: test (%7B\S*)/g),
      ([, text = ""]) => JSON.parse(decodeURIComponent(text)) as TestResult,
    ),
    isUnsupported: /^(result|error): .*unsupported/m.test(output),
  };
}

/** The directory `project` in the working directory has the sources of the engine. */
export async function runInSimulation(
  checkout: string,
  syncsim: string,
  files: TestFile[],
): Promise<SimulatedFile[]> {
  mkdirSync("project/files");
  for (const path of ["resources", "cors/resources"]) {
    cpSync(join(checkout, "fetch/api", path), join("project/files", path), { recursive: true });
  }
  files.forEach((file, index) =>
    writeFileSync(`project/files/${index}.json`, JSON.stringify(file)),
  );
  writeFileSync("project/package.json", JSON.stringify({ syncsim: { files: ["files"] } }));
  writeFileSync("scenario.toml", SCENARIO);
  execFileSync(syncsim, ["build", "project", "--output", "build"]);
  const executions: SimulatedFile[] = [];
  const indexes = files.keys();
  async function executeRemainingFiles(): Promise<void> {
    for (const index of indexes) executions[index] = await executeFile(syncsim, index);
  }
  await Promise.all(Array.from({ length: JOB_COUNT }, executeRemainingFiles));
  return executions;
}
