/** `fs.Stats` of a simulated file. */

import { constants, Stats } from "node:fs";

import type { Metadata } from "../../protocol.js";
import { getActiveRuntime } from "../../runtime.js";

const BLOCK_BYTES = 512;
const TIME_NAMES = ["atime", "mtime", "ctime", "birthtime"];

/** `isFile` and the like call this method, whose version in `Stats` fails for a `bigint`. */
const PROTOTYPE = Object.assign(Object.create(Stats.prototype) as Stats, {
  _checkModeProperty(this: { mode: bigint | number }, fileType: number): boolean {
    return (Number(this.mode) & constants.S_IFMT) === fileType;
  },
});

/** The disk keeps no times, and an engine that compared invented ones would be judged wrongly. */
const DISK_PROTOTYPE = Object.create(PROTOTYPE) as Stats;
const ASSET_PROTOTYPE = Object.create(PROTOTYPE) as Stats;
for (const name of TIME_NAMES) {
  const advice = "store the time in the file";
  const get = () => getActiveRuntime().rejectUnsupported(`\`${name}\` of a file`, advice);
  Object.defineProperties(DISK_PROTOTYPE, { [name]: { get }, [`${name}Ms`]: { get } });
  Object.defineProperties(ASSET_PROTOTYPE, {
    [name]: { get: () => new Date(0) },
    [`${name}Ms`]: { value: 0 },
  });
}

export function createStats(metadata: Metadata, options?: { bigint?: boolean }): Stats {
  const stats = Object.create(metadata.inode === 0 ? ASSET_PROTOTYPE : DISK_PROTOTYPE) as Stats;
  const fields = {
    dev: 1,
    mode: metadata.is_directory ? constants.S_IFDIR | 0o755 : constants.S_IFREG | 0o644,
    nlink: Number(metadata.is_linked),
    uid: 0,
    gid: 0,
    rdev: 0,
    blksize: 4096,
    ino: metadata.inode,
    size: metadata.length,
    blocks: Math.ceil(metadata.length / BLOCK_BYTES),
  };
  for (const [name, value] of Object.entries(fields)) {
    Reflect.set(stats, name, options?.bigint ? BigInt(value) : value);
  }
  return stats;
}
