/** The result of `getFile`. As in Chromium, it cannot be read after its file has changed. */

import { blobReadChecks } from "../../web/shared.js";
import type { PrivateDisk } from "./disk.js";
import { findLastModification } from "./modification-times.js";

export function createFileSnapshot(disk: PrivateDisk, path: string, name: string): File {
  const { realm } = disk;
  const { inode } = disk.getMetadata(path);
  const modification = findLastModification(realm, inode);
  const options = { lastModified: modification?.timeMillis };
  const file = new realm.global.File([disk.readFile(path)], name, options);
  blobReadChecks.set(file, () => {
    if (file.size === 0) return;
    const isSameFile = disk.getMetadata(path).inode === inode;
    if (isSameFile && findLastModification(realm, inode) === modification) return;
    throw new DOMException(`the file ${name} has changed since \`getFile\``, "NotReadableError");
  });
  if (modification) return file;
  const rejectRead = () =>
    realm.runtime.rejectUnsupported(
      "`lastModified` of a file that was written before the browser started",
      "store the time yourself",
    );
  return Object.defineProperty(file, "lastModified", { get: rejectRead });
}
