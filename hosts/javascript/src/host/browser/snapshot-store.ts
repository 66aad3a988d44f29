/**
 * A text in the profile's memory that is committed after a delay, by whichever tab's timer fires
 * first. It has two files that are written in turn, each only when the other one is durable, so a
 * crash leaves the old text or the new one.
 */

import { constants } from "node:os";

import type { RealmServices } from "../active-realm.js";
import { encodeBase64 } from "../bytes.js";
import type { Call } from "../protocol.js";
import { RESERVED_PREFIX } from "../storage.js";
import { getLockClient } from "./lock-table.js";

interface Snapshot {
  generation: number;
  text: string;
}

const RETRY_DELAY_MILLIS = 5000;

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

function makeCall({ runtime }: RealmServices, call: Call): unknown {
  const { result, errno } = runtime.makeCall(call);
  if (!errno) return result;
  const name = errno === constants.errno.ENOSPC ? "QuotaExceededError" : "UnknownError";
  throw new DOMException("The browser cannot access its profile.", name);
}

export class SnapshotStore {
  readonly #name: string;
  readonly #getText: () => string;
  readonly #pagesWithTimer = new WeakSet<RealmServices>();
  #changeCount = 0;
  #committedChangeCount = 0;

  /** The files are named after `name`. The result of `getText` must not contain a line break. */
  constructor(name: string, getText: () => string) {
    this.#name = name;
    this.#getText = getText;
  }

  /** Returns the text that was committed last. */
  loadText(realm: RealmServices): string | undefined {
    return this.#readLatest(realm)?.text;
  }

  recordChange(): void {
    this.#changeCount++;
  }

  /** Does nothing if all changes are committed, or if the tab of `realm` has scheduled a commit. */
  scheduleCommit({ page }: RealmServices, getDelayMillis: () => number): void {
    if (this.#changeCount === this.#committedChangeCount || this.#pagesWithTimer.has(page)) return;
    this.#pagesWithTimer.add(page);
    const commit = (): void => {
      this.#pagesWithTimer.delete(page);
      this.#commitText(page).catch(() => this.scheduleCommit(page, () => RETRY_DELAY_MILLIS));
    };
    page.timers.startNamedTimer(`${this.#name} commit`, commit, getDelayMillis());
  }

  async #commitText(page: RealmServices): Promise<void> {
    const locks = getLockClient(page);
    const lock = await locks.acquireLock(`commit of ${this.#name}`, "exclusive");
    try {
      if (this.#changeCount === this.#committedChangeCount) return;
      const generation = this.#readLatest(page)?.generation ?? 0;
      // A tab that stopped between its write and its sync has left the file readable but unsynced.
      if (generation > 0) await this.#syncFile(page, generation);
      const changeCount = this.#changeCount;
      const content = `${generation + 1}\n${this.#getText()}`;
      await this.#syncFile(page, generation + 1, `${computeChecksum(content)}\n${content}\n`);
      this.#committedChangeCount = changeCount;
    } finally {
      locks.releaseLock(lock);
    }
  }

  /** Writes `text`, if it is given, to the file of `generation`, and syncs that file. */
  async #syncFile(page: RealmServices, generation: number, text?: string): Promise<void> {
    const path = this.#getFileName(generation);
    const open: Call = { type: "open_path", path, access: "write", mode: "create" };
    const handle = makeCall(page, open) as number;
    try {
      if (text)
        makeCall(page, { type: "write_handle", handle, offset: 0, data: encodeBase64(text) });
      await page.disk.trackSync((sync) =>
        makeCall(page, { type: "start_handle_sync", handle, sync }),
      );
    } finally {
      makeCall(page, { type: "close_handle", handle });
    }
  }

  #readLatest(realm: RealmServices): Snapshot | undefined {
    return [0, 1]
      .map((index) => makeCall(realm, { type: "read_file", name: this.#getFileName(index) }))
      .flatMap(decodeSnapshot)
      .sort((left, right) => right.generation - left.generation)[0];
  }

  #getFileName(generation: number): string {
    return `${RESERVED_PREFIX}${this.#name}.${generation % 2}`;
  }
}
