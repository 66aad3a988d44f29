/** The origin private file system. */

import { openStore } from "./globals.js";
import { waitForRequest } from "./indexed-db.js";
import { captureOutcome, type Probes, waitForEvent } from "./probe.js";
import { callWorker, startWorker } from "./worker-client.js";

const CREATE = { create: true };

async function listEntries(directory: FileSystemDirectoryHandle): Promise<string[]> {
  const entries: string[] = [];
  for await (const [name, handle] of directory) entries.push(`${handle.kind} ${name}`);
  return entries.sort();
}

export const OPFS_PROBES: Probes = {
  async blobs_of_a_removed_file(host) {
    const root = await navigator.storage.getDirectory();
    const handle = await root.getFileHandle("staged", CREATE);
    const stream = await handle.createWritable();
    await stream.write("text");
    await stream.close();
    const file = await handle.getFile();
    const getStore = await openStore();
    await waitForEvent(getStore().put(file, 4).transaction as IDBTransaction, "complete");
    await root.removeEntry("staged");
    const stored = (await waitForRequest(getStore().get(4))) as File;
    const body = new FormData();
    body.append("file", file);
    const reads = [stored, file.slice(1), new Blob([file]), new File([file], "a")].map((blob) =>
      blob.text(),
    );
    const upload = fetch(`http://${host}/echo`, { method: "POST", body });
    return (await Promise.allSettled([...reads, upload])).map((result) => result.status);
  },
  async opfs_file_is_a_snapshot() {
    const handle = await (await navigator.storage.getDirectory()).getFileHandle("snapshot", CREATE);
    const first = await handle.getFile();
    await new Promise((resolve) => setTimeout(resolve, 50));
    const isStable = (await handle.getFile()).lastModified === first.lastModified;
    const stream = await handle.createWritable();
    await stream.write("changed");
    await stream.close();
    const second = await handle.getFile();
    await new Promise((resolve) => setTimeout(resolve, 50));
    const rewriting = await handle.createWritable();
    await rewriting.write("changed again");
    await rewriting.close();
    return [
      isStable,
      second.lastModified > first.lastModified,
      await captureOutcome(() => first.text()),
      await captureOutcome(() => second.text()),
      await captureOutcome(() => stream.write("after the close")),
    ];
  },
  async opfs_stream_without_a_write_keeps_a_snapshot_readable() {
    const handle = await (await navigator.storage.getDirectory()).getFileHandle("copied", CREATE);
    const stream = await handle.createWritable();
    await stream.write("content");
    await stream.close();
    const file = await handle.getFile();
    const results = [];
    for (const keepExistingData of [true, false]) {
      await new Promise((resolve) => setTimeout(resolve, 50));
      await (await handle.createWritable({ keepExistingData })).close();
      results.push(
        (await handle.getFile()).lastModified === file.lastModified,
        await captureOutcome(() => file.text()),
      );
    }
    return results;
  },
  async opfs_open_stream_locks_its_directory() {
    const root = await navigator.storage.getDirectory();
    const directory = await root.getDirectoryHandle("locked", CREATE);
    const stream = await (await directory.getFileHandle("file", CREATE)).createWritable();
    return [
      await captureOutcome(() => root.removeEntry("locked")),
      await captureOutcome(() => stream.write({ type: "seek" })),
    ];
  },
  async opfs_directories_report_errors_by_name() {
    const root = await navigator.storage.getDirectory();
    const directory = await root.getDirectoryHandle("directory", CREATE);
    const file = await directory.getFileHandle("file", CREATE);
    await directory.getDirectoryHandle("child", CREATE);
    return [
      [
        root.name,
        await listEntries(directory),
        await root.resolve(file),
        await directory.resolve(root),
      ],
      await file.isSameEntry(await directory.getFileHandle("file", CREATE)),
      await captureOutcome(() => directory.getFileHandle("absent")),
      await captureOutcome(() => directory.getFileHandle("child", CREATE)),
      await captureOutcome(() => directory.getDirectoryHandle("file", CREATE)),
      await captureOutcome(() => directory.getFileHandle("a/b", CREATE)),
      await captureOutcome(() => root.removeEntry("directory")),
      await captureOutcome(() => root.removeEntry("directory", { recursive: true })),
      await captureOutcome(() => file.getFile()),
      ["createSyncAccessHandle" in file, await navigator.storage.persisted()],
    ];
  },
  async opfs_writable_stream_replaces_the_file_when_it_closes() {
    const file = await (await navigator.storage.getDirectory()).getFileHandle("stream", CREATE);
    const readText = async () => (await file.getFile()).text();
    const first = await file.createWritable();
    await first.write("first");
    await first.write(new Blob([" text"]));
    const texts = [await readText()];
    await first.close();
    const second = await file.createWritable({ keepExistingData: true });
    await second.write({ type: "write", position: 1, data: "O" });
    await second.truncate(7);
    await second.seek(8);
    await second.write(new Uint8Array([33]));
    texts.push(await readText());
    await second.close();
    const aborted = await file.createWritable();
    await aborted.write("discarded");
    await aborted.abort();
    return [texts, await readText()];
  },
  async opfs_access_handle_reads_and_writes_in_place() {
    const results = await callWorker(startWorker(), "useAccessHandle", "in place");
    const file = await (await navigator.storage.getDirectory()).getFileHandle("in place");
    return [results, [...new Uint8Array(await (await file.getFile()).arrayBuffer())]];
  },
  async opfs_access_handle_is_exclusive() {
    const root = await navigator.storage.getDirectory();
    await callWorker(startWorker(), "holdAccessHandle", "held");
    return [
      await callWorker(startWorker(), "holdAccessHandle", "held"),
      await captureOutcome(async () => (await root.getFileHandle("held")).createWritable()),
      await captureOutcome(() => root.removeEntry("held")),
    ];
  },
};
