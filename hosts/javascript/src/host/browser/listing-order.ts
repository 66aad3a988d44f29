/** The order of `localStorage`'s keys and of an OPFS directory, which the standards leave open. */

import type { RealmServices } from "../active-realm.js";
import { getTab } from "./profile.js";

const FNV_PRIME = 0x01000193;
const createOrder = (): { salt?: number } => ({});

function hashName(name: string, salt: number): number {
  let hash = salt;
  for (let index = 0; index < name.length; index++) {
    hash = Math.imul(hash ^ name.charCodeAt(index), FNV_PRIME);
    hash ^= hash >>> 15;
  }
  return Math.imul(hash, 0x9e3779b1) >>> 0;
}

/** Returns `names` in an order that the seed chooses for each session of the browser. */
export function shuffleNames(realm: RealmServices, names: Iterable<string>): string[] {
  const order = getTab(realm).profile.getShared(createOrder);
  const salt = (order.salt ??= realm.runtime.hostRandom.generateUint32());
  return Array.from(names, (name) => ({ name, hash: hashName(name, salt) }))
    .sort((left, right) => left.hash - right.hash || (left.name < right.name ? -1 : 1))
    .map(({ name }) => name);
}
