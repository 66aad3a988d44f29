/**
 * Chromium keeps blobs and large values in files beside its log. Only a strict commit syncs them, and only
 * its own, so a power loss can leave a record that cannot be read.
 *
 * Here the record keeps all its content. Its text starts with a header that names a small file, whose
 * state after a power loss decides whether the content is readable.
 */

import { constants } from "node:os";

import type { RealmServices } from "../../active-realm.js";
import type { Call } from "../../protocol.js";
import { RESERVED_PREFIX } from "../../storage.js";
import { scheduleJournalCommit } from "../journal-commit.js";
import { type Batch, type FileDamage, formatHeader, parseHeader } from "./encoding.js";

const DIRECTORY = `/${RESERVED_PREFIX}idb-files`;
const FILE_NAME_BYTES = 8;

export class RecordFiles {
  readonly #realm: RealmServices;
  readonly #makeCall: (call: Call) => unknown;

  /** `makeCall` throws IndexedDB's exception for a storage error. */
  constructor(realm: RealmServices, makeCall: (call: Call) => unknown) {
    this.#realm = realm;
    this.#makeCall = makeCall;
  }

  /** Returns false if no record has a file. */
  hasDirectory(): boolean {
    const call = { type: "get_path_metadata", path: DIRECTORY } as const;
    return this.#realm.runtime.makeCall(call).errno !== constants.errno.ENOENT;
  }

  /** Creates a file for each record of `batch` that needs one, and names it there. Returns their names. */
  createFiles(batch: Batch): string[] {
    const names: string[] = [];
    for (const [key, text] of batch) {
      const header = parseHeader(text);
      if (!header) continue;
      if (names.length === 0 && !this.hasDirectory())
        this.#makeCall({ type: "create_directory", path: DIRECTORY });
      const name = this.#realm.runtime.hostRandom
        .fillBytes(Buffer.alloc(FILE_NAME_BYTES))
        .toString("hex");
      this.#useFile(name, (handle) =>
        this.#makeCall({ type: "write_handle", handle, offset: 0, data: name }),
      );
      batch.set(key, formatHeader(header.content, name) + header.body);
      names.push(name);
    }
    if (names.length > 0) scheduleJournalCommit(this.#realm, DIRECTORY);
    return names;
  }

  async syncFiles(names: string[]): Promise<void> {
    const syncHandle = (handle: number) =>
      this.#realm.disk.trackSync((sync) =>
        this.#makeCall({ type: "start_handle_sync", handle, sync }),
      );
    await Promise.all(names.map(async (name) => this.#useFile(name, syncHandle)));
  }

  /** Removes the files of the records `texts`, which a commit has replaced. An error leaves garbage. */
  removeFiles(texts: Iterable<string>): void {
    for (const text of texts) {
      const name = parseHeader(text)?.fileName;
      if (!name) continue;
      this.#realm.runtime.makeCall({ type: "remove_file", path: `${DIRECTORY}/${name}` });
      scheduleJournalCommit(this.#realm, DIRECTORY);
    }
  }

  /** Returns nothing if the record `text` has an intact file, or none. */
  findDamage(text: string): FileDamage | undefined {
    const name = parseHeader(text)?.fileName;
    if (!name) return undefined;
    const content = this.#makeCall({
      type: "read_file",
      name: `${DIRECTORY}/${name}`,
    }) as Buffer | null;
    if (content === null) return "missing";
    return content.toString() === name ? undefined : "incomplete";
  }

  #useFile<Result>(name: string, operation: (handle: number) => Result): Result {
    const path = `${DIRECTORY}/${name}`;
    const handle = this.#makeCall({
      type: "open_path",
      path,
      access: "write",
      mode: "create",
    }) as number;
    try {
      return operation(handle);
    } finally {
      this.#realm.runtime.makeCall({ type: "close_handle", handle });
    }
  }
}
