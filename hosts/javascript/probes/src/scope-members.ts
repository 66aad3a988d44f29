/** Lists the members of a global scope. The simulation may lack some of Chromium's, but must add none. */

const OWNER_NAMES = ["console", "crypto", "document", "location", "navigator", "performance"];

/** Returns the names of the own and the inherited properties, except those of `Object.prototype`. */
function listPropertyNames(owner: object): string[] {
  const prototype = Object.getPrototypeOf(owner) as object | null;
  return prototype ? [...Object.getOwnPropertyNames(owner), ...listPropertyNames(prototype)] : [];
}

function listMembers(ownerNames: string[], otherOwners: [string, object][] = []): string[] {
  const owners = ownerNames
    .filter((name) => name in globalThis)
    .map((name): [string, object] => [`${name}.`, Reflect.get(globalThis, name) as object]);
  owners.push(["", globalThis], ...otherOwners);
  return owners.flatMap(([prefix, owner]) => listPropertyNames(owner).map((name) => prefix + name));
}

export function listScopeMembers(): string[] {
  return listMembers(OWNER_NAMES, [["navigator.storage.", navigator.storage]]);
}

export function listNodeMemberLines(): string[] {
  return listMembers(["console", "performance", "process"]).map((name) => `member node ${name}`);
}
