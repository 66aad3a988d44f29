/** Identifies the content of each file in the browser's session. Its time cannot tell apart the changes of one handler. */

import type { RealmServices } from "../../active-realm.js";
import { getTab } from "../profile.js";

/** By inode, because a move is no modification. */
const createVersions = () => new Map<number, symbol>();

/** An unchanged copy keeps the `version` of its source. */
export function recordModification(
  realm: RealmServices,
  inode: number,
  version: symbol = Symbol(),
): void {
  getTab(realm).profile.getShared(createVersions).set(inode, version);
}

export function getContentVersion(realm: RealmServices, inode: number): symbol {
  const version = getTab(realm).profile.getShared(createVersions).get(inode) ?? Symbol();
  recordModification(realm, inode, version);
  return version;
}
