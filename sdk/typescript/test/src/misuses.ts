/** Calls that must end an execution, with a message that names their line in this file. */

import { generateKeyPairSync } from "node:crypto";
import { promises, readFileSync } from "node:fs";
import { connect } from "node:net";

const ECDSA = { name: "ECDSA", hash: "SHA-256" };

async function ignoreError(operation: () => unknown): Promise<void> {
  await Promise.allSettled([Promise.resolve().then(operation)]);
}

export const MISUSES: Partial<Record<string, () => unknown>> = {
  read_file: () => readFileSync("notes.db"),
  caught_read_file: () => ignoreError(() => promises.readFile("notes.db")),
  socket: () => connect("notes.socket"),
  key_pair: () => generateKeyPairSync("ed25519"),
  ecdsa: () => crypto.subtle.sign(ECDSA, {} as never, new Int8Array()),
  indexed_db: () => indexedDB.open("notes"),
  exception_in_timer: () => setTimeout(() => JSON.parse("{") as unknown, 5),
  unhandled_rejection: () => void Promise.reject(new RangeError("nobody waits for this")),
  lone_surrogate: () => void Promise.reject(new RangeError("😀".slice(0, 1))),
  exit: () => process.exit(0),
};
