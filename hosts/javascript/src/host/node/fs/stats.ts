/** `fs.Stats` of a simulated file. */

import { constants, Stats } from "node:fs";

import type { RealmServices } from "../../active-realm.js";
import type { FileTimes, Metadata } from "../../protocol.js";

const BLOCK_BYTES = 512;
const ASSET_TIMES: FileTimes = { access_micros: 0, modification_micros: 0, change_micros: 0 };
/** Those of an entry for which none were set. */
export const DEFAULT_PERMISSIONS = { file: 0o644, directory: 0o755 };

/** `isFile` and the like call this method, whose version in `Stats` fails for a `bigint`. */
const PROTOTYPE = Object.assign(Object.create(Stats.prototype) as Stats, {
  _checkModeProperty(this: { mode: bigint | number }, fileType: number): boolean {
    return (Number(this.mode) & constants.S_IFMT) === fileType;
  },
});

/** The disk has no birth time. Node then reports the change time. */
function addTimes(realm: RealmServices, stats: Stats, times: FileTimes, isBigint: boolean): void {
  const { access_micros: atime, modification_micros: mtime, change_micros: ctime } = times;
  for (const [name, micros] of Object.entries({ atime, mtime, ctime, birthtime: ctime })) {
    const millis = isBigint ? BigInt(micros) / 1000n : micros / 1000;
    Reflect.set(stats, `${name}Ms`, millis);
    if (isBigint) Reflect.set(stats, `${name}Ns`, BigInt(micros) * 1000n);
    Reflect.set(stats, name, new realm.global.Date(Math.round(Number(millis))));
  }
}

export function createStats(realm: RealmServices, metadata: Metadata, isBigint = false): Stats {
  const stats = Object.create(PROTOTYPE) as Stats;
  const { inode, is_directory: isDirectory } = metadata;
  const call = { type: "get_file_times", inode } as const;
  const times = inode === 0 ? ASSET_TIMES : (realm.runtime.makeCall(call).result as FileTimes);
  const permissions = times.permissions ?? DEFAULT_PERMISSIONS[isDirectory ? "directory" : "file"];
  const fields = {
    dev: 1,
    mode: (isDirectory ? constants.S_IFDIR : constants.S_IFREG) | permissions,
    nlink: Number(metadata.is_linked),
    uid: 0,
    gid: 0,
    rdev: 0,
    blksize: 4096,
    ino: inode,
    size: metadata.length,
    blocks: Math.ceil(metadata.length / BLOCK_BYTES),
  };
  for (const [name, value] of Object.entries(fields)) {
    Reflect.set(stats, name, isBigint ? BigInt(value) : value);
  }
  addTimes(realm, stats, times, isBigint);
  return stats;
}
