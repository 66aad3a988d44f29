/**
 * ext4 commits creations and deletions within 5 s, but writes data back only after about 30 s. Chromium
 * syncs neither, so a power loss in between leaves a reference to a file that is deleted or empty.
 */

import type { RealmServices } from "../active-realm.js";

const MAX_COMMIT_DELAY_MILLIS = 5000;

const scheduledDirectories = new WeakMap<RealmServices, Set<string>>();

/** After an error, the entries wait for the background writeback. */
function commitEntries({ runtime, disk }: RealmServices, path: string): void {
  const opened = runtime.makeCall({ type: "open_path", path, access: "read", mode: "existing" });
  if (opened.errno) return;
  const handle = opened.result as number;
  const startSync = (sync: number) => runtime.makeCall({ type: "start_handle_sync", handle, sync });
  disk.trackSync(startSync).catch(() => undefined);
  runtime.makeCall({ type: "close_handle", handle });
}

/** Makes the entries of the directory `path` durable, without their content, at a time that the seed chooses. */
export function scheduleJournalCommit({ page }: RealmServices, path: string): void {
  const directories = scheduledDirectories.get(page) ?? new Set();
  if (directories.has(path)) return;
  scheduledDirectories.set(page, directories.add(path));
  const commit = (): void => {
    directories.delete(path);
    commitEntries(page, path);
  };
  const delayMillis = page.runtime.hostRandom.generateUint32() % MAX_COMMIT_DELAY_MILLIS;
  page.timers.startNamedTimer("file system journal commit", commit, delayMillis);
}
