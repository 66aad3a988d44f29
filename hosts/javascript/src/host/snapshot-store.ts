/**
 * One text that is replaced atomically, in two files that are written in turn. A file is written
 * only when the other one is durable, so a crash leaves the old text or the new one.
 */

import type { RealmServices } from "./active-realm.js";
import { encodeBase64 } from "./bytes.js";
import { RESERVED_PREFIX } from "./storage.js";

interface Snapshot {
  generation: number;
  text: string;
}

function computeChecksum(content: string): string {
  return process.getBuiltinModule("node:crypto").hash("sha1", content);
}

/** A file has three lines: the checksum, the generation and the text. Old bytes may follow. */
function decodeSnapshot(file: unknown): Snapshot[] {
  if (typeof file !== "string") return [];
  const [checksum, generation = "", text = ""] = Buffer.from(file, "base64").toString().split("\n");
  const isIntact = checksum === computeChecksum(`${generation}\n${text}`);
  return isIntact ? [{ generation: Number(generation), text }] : [];
}

export class SnapshotStore {
  readonly #realm: RealmServices;
  readonly #name: string;
  #generation = 0;
  /** Resolves when the file of `#generation` is durable. */
  #lastSync = Promise.resolve();

  /** The files are named after `name`, and the engine does not see them. */
  constructor(realm: RealmServices, name: string) {
    this.#realm = realm;
    this.#name = name;
  }

  /** Returns the text that was saved before this start of the node. It must precede `save`. */
  load(): string | undefined {
    const readFile = (generation: number) =>
      this.#realm.runtime.makeCall({ type: "read_file", name: this.#getFileName(generation) })
        .result;
    const snapshots = [0, 1].map(readFile).flatMap(decodeSnapshot);
    const [latest] = snapshots.sort((left, right) => right.generation - left.generation);
    if (!latest) return undefined;
    this.#generation = latest.generation;
    // A process crash between a write and its sync leaves the file readable but unsynced.
    this.#lastSync = this.#realm.disk.startSync({ file: this.#getFileName(this.#generation) });
    return latest.text;
  }

  /** `text` must not contain a line break. */
  save(text: string): void {
    this.#lastSync = this.#lastSync.then(() => {
      const content = `${++this.#generation}\n${text}`;
      const name = this.#getFileName(this.#generation);
      const data = encodeBase64(`${computeChecksum(content)}\n${content}\n`);
      this.#realm.runtime.emitEffect({ type: "write_file", name, offset: 0, data });
      return this.#realm.disk.startSync({ file: name });
    });
  }

  #getFileName(generation: number): string {
    return `${RESERVED_PREFIX}${this.#name}.${generation % 2}`;
  }
}
