/**
 * One text that is replaced atomically, in two files that are written in turn. A file is written
 * only when the other one is durable, so a crash leaves the old text or the new one.
 */

import { encodeBase64 } from "./bytes.js";
import type { Base64 } from "./protocol.js";
import type { Runtime } from "./runtime.js";

export const SNAPSHOT_FILES = [".localStorage.0", ".localStorage.1"] as const;

interface Snapshot {
  generation: number;
  text: string;
}

function computeChecksum(content: string): string {
  return process.getBuiltinModule("node:crypto").hash("sha1", content);
}

/** A file has three lines: the checksum, the generation and the text. Old bytes may follow. */
function decodeSnapshot(file: Base64 | undefined): Snapshot[] {
  if (file === undefined) return [];
  const [checksum, generation = "", text = ""] = Buffer.from(file, "base64").toString().split("\n");
  const isIntact = checksum === computeChecksum(`${generation}\n${text}`);
  return isIntact ? [{ generation: Number(generation), text }] : [];
}

export class SnapshotStore {
  readonly #runtime: Runtime;
  readonly #storedFiles: (Base64 | undefined)[];
  readonly #syncFile: (name: string) => Promise<void>;
  #generation = 0;
  /** Resolves when the file of `#generation` is durable. */
  #lastSync = Promise.resolve();

  constructor(
    runtime: Runtime,
    storedFiles: Record<string, Base64>,
    syncFile: (name: string) => Promise<void>,
  ) {
    this.#runtime = runtime;
    this.#storedFiles = SNAPSHOT_FILES.map((name) => storedFiles[name]);
    this.#syncFile = syncFile;
  }

  /** Returns the text that was saved before this start of the node. It must precede `save`. */
  load(): string | undefined {
    const snapshots = this.#storedFiles.flatMap(decodeSnapshot);
    const [latest] = snapshots.sort((left, right) => right.generation - left.generation);
    if (!latest) return undefined;
    this.#generation = latest.generation;
    // A process crash between a write and its sync leaves the file readable but unsynced.
    this.#lastSync = this.#syncFile(this.#getFileName());
    return latest.text;
  }

  /** `text` must not contain a line break. */
  save(text: string): void {
    this.#lastSync = this.#lastSync.then(() => {
      const content = `${++this.#generation}\n${text}`;
      const name = this.#getFileName();
      const data = encodeBase64(`${computeChecksum(content)}\n${content}\n`);
      this.#runtime.emitEffect({ type: "write_file", name, offset: 0, data });
      return this.#syncFile(name);
    });
  }

  #getFileName(): string {
    return SNAPSHOT_FILES[this.#generation % 2 === 0 ? 0 : 1];
  }
}
