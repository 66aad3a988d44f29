/** Counts the modifications of each file in the browser's session. Its time cannot tell apart those of one handler. */

import type { RealmServices } from "../../active-realm.js";
import { getTab } from "../profile.js";

/** By inode, because a move is no modification. */
const createCounts = () => new Map<number, number>();

export function recordModification(realm: RealmServices, inode: number): void {
  const count = getModificationCount(realm, inode) + 1;
  getTab(realm).profile.getShared(createCounts).set(inode, count);
}

export function getModificationCount(realm: RealmServices, inode: number): number {
  return getTab(realm).profile.getShared(createCounts).get(inode) ?? 0;
}
