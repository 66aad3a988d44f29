/** Lists the members of a global scope. The simulation may lack some of Chromium's, but must add none. */

const OWNER_NAMES = ["console", "crypto", "document", "location", "navigator", "performance"];

/** Returns the names of the own and the inherited properties, except those of `Object.prototype`. */
function listPropertyNames(owner: object): string[] {
  const prototype = Object.getPrototypeOf(owner) as object | null;
  return prototype ? [...Object.getOwnPropertyNames(owner), ...listPropertyNames(prototype)] : [];
}

export function listScopeMembers(): string[] {
  const owners = OWNER_NAMES.filter((name) => name in globalThis).map((name): [string, object] => [
    `${name}.`,
    Reflect.get(globalThis, name) as object,
  ]);
  owners.push(["", globalThis], ["navigator.storage.", navigator.storage]);
  return owners.flatMap(([prefix, owner]) => listPropertyNames(owner).map((name) => prefix + name));
}
