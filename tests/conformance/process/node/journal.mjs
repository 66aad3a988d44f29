// A file of JSON lines, each with a checksum, which the server and the client both keep.

import { createHash } from "node:crypto";
import { open } from "node:fs/promises";

const CHECKSUM_LENGTH = 32;

const addChecksum = (text) => `${createHash("md5").update(text).digest("hex")}${text}\n`;

/** Returns the entries, and a function that resolves once further ones are durable and added. */
export async function openJournal(isSynced = true) {
  const file = await open("journal.log", "a+");
  const entries = [];
  let validLength = 0;
  for (const line of (await file.readFile("utf8")).split(/(?<=\n)/)) {
    const text = line.slice(CHECKSUM_LENGTH, -1);
    if (line !== addChecksum(text)) break;
    entries.push(JSON.parse(text));
    validLength += Buffer.byteLength(line);
  }
  await file.truncate(validLength);
  await file.sync();
  const directory = await open(".");
  await directory.sync();
  await directory.close();

  let lastAppend = Promise.resolve();
  const append = (listEntries) =>
    (lastAppend = lastAppend.then(async () => {
      const added = listEntries();
      if (added.length === 0) return;
      await file.appendFile(added.map((entry) => addChecksum(JSON.stringify(entry))).join(""));
      if (isSynced) await file.datasync();
      entries.push(...added);
    }));
  return { entries, append };
}
