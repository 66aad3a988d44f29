/**
 * A text in the profile's memory that is committed after a delay, by whichever tab's timer fires
 * first. Its files are written in turn, each only when a newer one is durable, so a crash leaves an
 * intact text.
 */

import { constants } from "node:os";

import type { RealmServices } from "../active-realm.js";
import type { Call } from "../protocol.js";
import { RESERVED_PREFIX } from "../storage.js";
import { createDomException } from "../web/dom-exception.js";
import { getLockClient } from "./lock-table.js";
import type { Profile, Tab } from "./profile.js";

interface Snapshot {
  generation: number;
  text: string;
}

interface SnapshotSource {
  /** Otherwise a commit is durable only after the background writeback. */
  isSynced: boolean;
  /** The result must not contain a line break. */
  getText(): string;
  /** Returns the monotonic time of the commit whose first change is at `nowMicros`. */
  reserveCommitTime(nowMicros: number): number;
}

const RETRY_DELAY_MILLIS = 5000;
const SYNCED_FILE_COUNT = 2;
/** Commits are 5 s apart, so the others of this many outlast the writeback of 36 s. */
const UNSYNCED_FILE_COUNT = 10;

function computeChecksum(content: string): string {
  return process.getBuiltinModule("node:crypto").hash("sha1", content);
}

/** A file has three lines: the checksum, the generation and the text. Old bytes may follow. */
function decodeSnapshot(file: unknown): Snapshot[] {
  if (!Buffer.isBuffer(file)) return [];
  const [checksum, generation = "", text = ""] = file.toString().split("\n");
  const isIntact = checksum === computeChecksum(`${generation}\n${text}`);
  return isIntact ? [{ generation: Number(generation), text }] : [];
}

function makeCall({ runtime }: RealmServices, call: Call): unknown {
  const { result, errno } = runtime.makeCall(call);
  if (!errno) return result;
  const name = errno === constants.errno.ENOSPC ? "QuotaExceededError" : "UnknownError";
  throw createDomException("The browser cannot access its profile.", name);
}

export class SnapshotStore {
  readonly #name: string;
  readonly #source: SnapshotSource;
  readonly #fileCount: number;
  readonly #pagesWithTimer = new WeakSet<RealmServices>();
  /** That of the latest text that was loaded or written. */
  #generation = 0;
  #commitMicros = 0;
  #changeCount = 0;
  #committedChangeCount = 0;

  /** The files are named after `name`. */
  constructor(profile: Profile, name: string, source: SnapshotSource) {
    this.#name = name;
    this.#source = source;
    this.#fileCount = source.isSynced ? SYNCED_FILE_COUNT : UNSYNCED_FILE_COUNT;
    profile.events.on("tab_started", (tab) => this.#scheduleCommit(tab.page));
  }

  /** Returns the text that was committed last. */
  loadText(realm: RealmServices): string | undefined {
    const snapshot = this.#readLatest(realm);
    this.#generation = snapshot?.generation ?? 0;
    return snapshot?.text;
  }

  /** Every tab sets a timer for the same time, because any of them may close before it. */
  recordChange(tab: Tab): void {
    this.#changeCount++;
    const nowMicros = tab.runtime.monotonicMicros;
    if (this.#commitMicros <= nowMicros) {
      this.#commitMicros = this.#source.reserveCommitTime(nowMicros);
      for (const other of tab.profile.tabs) {
        if (other === tab) continue;
        tab.postTask(other, `change of ${this.#name}`, () => this.#scheduleCommit(other.page));
      }
    }
    this.#scheduleCommit(tab.page);
  }

  /** Does nothing if all changes are committed, or if `page` has scheduled a commit. */
  #scheduleCommit(page: RealmServices, minDelayMillis = 1): void {
    if (this.#changeCount === this.#committedChangeCount || this.#pagesWithTimer.has(page)) return;
    this.#pagesWithTimer.add(page);
    const commit = (): void => {
      this.#pagesWithTimer.delete(page);
      this.#commitText(page).catch(() => this.#scheduleCommit(page, RETRY_DELAY_MILLIS));
    };
    const delayMillis = Math.ceil((this.#commitMicros - page.runtime.monotonicMicros) / 1000);
    page.timers.startNamedTimer(
      `${this.#name} commit`,
      commit,
      Math.max(delayMillis, minDelayMillis),
    );
  }

  async #commitText(page: RealmServices): Promise<void> {
    const locks = getLockClient(page);
    const lock = await locks.acquireLock(`commit of ${this.#name}`, "exclusive");
    try {
      if (this.#changeCount === this.#committedChangeCount) return;
      const { isSynced } = this.#source;
      const generation = isSynced ? (this.#readLatest(page)?.generation ?? 0) : this.#generation;
      // A tab that stopped between its write and its sync has left the file readable but unsynced.
      if (isSynced && generation > 0) await this.#commitFile(page, generation);
      const changeCount = this.#changeCount;
      const content = `${generation + 1}\n${this.#source.getText()}`;
      await this.#commitFile(page, generation + 1, `${computeChecksum(content)}\n${content}\n`);
      this.#generation = generation + 1;
      this.#committedChangeCount = changeCount;
    } finally {
      locks.releaseLock(lock);
    }
  }

  /** Writes `text`, if it is given, to the file of `generation`, and syncs that file if the source says so. */
  async #commitFile(page: RealmServices, generation: number, text?: string): Promise<void> {
    const path = this.#getFileName(generation);
    const open: Call = { type: "open_path", path, access: "write", mode: "create" };
    const handle = makeCall(page, open) as number;
    try {
      if (text) makeCall(page, { type: "write_handle", handle, offset: 0, data: text });
      if (!this.#source.isSynced) return;
      await page.disk.trackSync((sync) =>
        makeCall(page, { type: "start_handle_sync", handle, sync }),
      );
    } finally {
      makeCall(page, { type: "close_handle", handle });
    }
  }

  #readLatest(realm: RealmServices): Snapshot | undefined {
    return [...Array(this.#fileCount).keys()]
      .map((index) => makeCall(realm, { type: "read_file", name: this.#getFileName(index) }))
      .flatMap(decodeSnapshot)
      .sort((left, right) => right.generation - left.generation)[0];
  }

  #getFileName(generation: number): string {
    return `${RESERVED_PREFIX}${this.#name}.${generation % this.#fileCount}`;
  }
}
