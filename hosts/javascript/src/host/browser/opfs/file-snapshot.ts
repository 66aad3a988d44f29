/** The result of `getFile`. As in Chromium, it cannot be read after its file has changed. */

import { blobReadChecks } from "../../web/blob-read-checks.js";
import type { PrivateDisk } from "./disk.js";
import { getContentVersion } from "./content-versions.js";

export function createFileSnapshot(disk: PrivateDisk, path: string, name: string): File {
  const { realm } = disk;
  const { content, times } = disk.getFileVersion(path);
  const options = { lastModified: Math.floor(times.modification_micros / 1000) };
  const file = new realm.global.File([disk.readFile(path)], name, options);
  blobReadChecks.set(file, () => {
    if (file.size === 0) return;
    if (getContentVersion(realm, disk.getMetadata(path).inode) === content) return;
    throw new DOMException(`the file ${name} has changed since \`getFile\``, "NotReadableError");
  });
  return file;
}
