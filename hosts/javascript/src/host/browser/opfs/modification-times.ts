/** The disk has no modification times, so the browser's memory has those of its current session. */

import type { RealmServices } from "../../active-realm.js";
import { getWallClockMillis } from "../../web/clocks.js";
import { getTab } from "../profile.js";

/** Each modification has an object of its own, also within one millisecond. */
interface Modification {
  timeMillis: number;
}

/** By inode, because a file keeps its time when it is moved. */
const createModifications = () => new Map<number, Modification>();

export function recordModification(realm: RealmServices, inode: number): void {
  const timeMillis = getWallClockMillis(realm.runtime);
  getTab(realm).profile.getShared(createModifications).set(inode, { timeMillis });
}

export function findLastModification(
  realm: RealmServices,
  inode: number,
): Modification | undefined {
  return getTab(realm).profile.getShared(createModifications).get(inode);
}
