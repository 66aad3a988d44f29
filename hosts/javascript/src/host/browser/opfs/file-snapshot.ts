/** The result of `getFile`. As in Chromium, it cannot be read after its file has changed. */

import type { FileTimes } from "../../protocol.js";
import { blobReadChecks } from "../../web/blob-read-checks.js";
import type { PrivateDisk } from "./disk.js";
import { getModificationCount } from "./modification-counts.js";

export function createFileSnapshot(disk: PrivateDisk, path: string, name: string): File {
  const { realm } = disk;
  const { inode } = disk.getMetadata(path);
  const modificationCount = getModificationCount(realm, inode);
  const times = disk.makeCall({ type: "get_file_times", inode }) as FileTimes;
  const options = { lastModified: Math.floor(times.modification_micros / 1000) };
  const file = new realm.global.File([disk.readFile(path)], name, options);
  blobReadChecks.set(file, () => {
    if (file.size === 0) return;
    const isSameFile = disk.getMetadata(path).inode === inode;
    if (isSameFile && getModificationCount(realm, inode) === modificationCount) return;
    throw new DOMException(`the file ${name} has changed since \`getFile\``, "NotReadableError");
  });
  return file;
}
