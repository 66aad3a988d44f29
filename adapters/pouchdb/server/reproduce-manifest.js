// Reproduces `unsynced_manifest` without syncsim: `node reproduce-manifest.js`. It needs strace.

import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, truncateSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";

const directory = mkdtempSync(path.join(tmpdir(), "leveldb-"));
const script = `require("leveldown")(process.argv[1]).open((error) => console.log(error?.message))`;
const openCommand = [process.execPath, "--input-type=commonjs", "--eval", script, directory];

/** @param {string[]} command */
const runCommand = ([program, ...parameters]) =>
  spawnSync(program, parameters, { cwd: import.meta.dirname, encoding: "utf8" });

// The process is killed at its second sync, which follows the rename to CURRENT.
const options = ["-e", "trace=fsync,fdatasync,rename", "-e", "inject=fdatasync:signal=KILL:when=2"];
const { stderr } = runCommand(["strace", "-f", "-y", "-qq", ...options, ...openCommand]);
console.log(
  stderr
    .split("\n")
    .filter((line) => line.includes(directory))
    .join("\n"),
);
// A power loss may take the content of a file that was never synced.
if (!stderr.includes("MANIFEST-000001")) truncateSync(path.join(directory, "MANIFEST-000001"));
console.log(`next open: expected no error, got ${runCommand(openCommand).stdout}`);
rmSync(directory, { recursive: true });
