/** The built-ins of the language that every current browser has, and Node only from version 22. */

type Global = typeof globalThis;
type SetLike = Pick<Set<unknown>, "has" | "keys">;
type KeySelector = (item: unknown, index: number) => unknown;

function createSetMethods({
  Set,
}: Global): Record<string, (this: Set<unknown>, other: SetLike) => unknown> {
  const listMembers = (set: SetLike): unknown[] => [...{ [Symbol.iterator]: () => set.keys() }];
  const subtract = (left: SetLike, right: SetLike) =>
    listMembers(left).filter((member) => !right.has(member));
  return {
    union(other) {
      return new Set([...this, ...listMembers(other)]);
    },
    intersection(other) {
      // The result has the order of the smaller set.
      const members = listMembers(other);
      return new Set(
        this.size <= members.length
          ? [...this].filter((member) => other.has(member))
          : members.filter((member) => this.has(member)),
      );
    },
    difference(other) {
      return new Set(subtract(this, other));
    },
    symmetricDifference(other) {
      return new Set([...subtract(this, other), ...subtract(other, this)]);
    },
    isSubsetOf(other) {
      return subtract(this, other).length === 0;
    },
    isSupersetOf(other) {
      return subtract(other, this).length === 0;
    },
    isDisjointFrom(other) {
      return subtract(this, other).length === this.size;
    },
  };
}

function groupItems(global: Global, items: Iterable<unknown>, selectKey: KeySelector) {
  const groups = new global.Map<unknown, unknown[]>();
  for (const [index, item] of [...items].entries()) {
    const key = selectKey(item, index);
    if (!groups.has(key)) groups.set(key, new global.Array<unknown>());
    groups.get(key)?.push(item);
  }
  return groups;
}

function addMethods(owner: object, methods: object): void {
  for (const [name, value] of Object.entries(methods) as [string, unknown][]) {
    Object.defineProperty(owner, name, { value, writable: true, configurable: true });
  }
}

export function addRecentBuiltins(global: Global): void {
  if ("union" in global.Set.prototype) return;
  addMethods(global.Set.prototype, createSetMethods(global));
  addMethods(global.Promise, {
    withResolvers(this: PromiseConstructor): object {
      let settlers = {};
      const promise = new this((resolve, reject) => (settlers = { resolve, reject }));
      return { promise, ...settlers };
    },
  });
  addMethods(global.Map, {
    groupBy: (items: Iterable<unknown>, selectKey: KeySelector) =>
      groupItems(global, items, selectKey),
  });
  addMethods(global.Object, {
    groupBy(items: Iterable<unknown>, selectKey: KeySelector): unknown {
      const groups = groupItems(global, items, (item, index) => {
        const key = selectKey(item, index);
        return typeof key === "symbol" ? key : String(key);
      });
      return Object.setPrototypeOf(Object.fromEntries(groups), null);
    },
  });
}
