/** Finds the objects that may have been written to, with the addon of hosts/javascript/write-tracker. */

import { types } from "node:util";

const ADDON_PATH = "./write-tracker.node";

/** It tells the addon which words an object has. */
const ObjectKind = { ordinary: 0, function: 1, array: 2, functionProxy: 3, global: 4 } as const;

interface Addon {
  /** Returns the ID of a tracker of the elements of `objects`. */
  createTracker(objects: object[]): number;
  /** Starts tracking the next element. */
  addObject(id: number, kind: number): void;
  takeSnapshot(id: number, index: number): void;
  updateSnapshots(id: number, count: number): void;
  /** Returns the index of a written object, or -1. That object gets a new snapshot. */
  takeDirtyIndex(id: number, shouldScan: 0 | 1): number;
  makeConfigurable(object: object, kind: number, key: string | symbol): void;
  /** `closure` must capture only `capturedClass`. */
  learnClosureLayout(closure: object, capturedClass: object): void;
  listCapturedFunctions(closure: object): object[] | undefined;
  recordProtectors(): void;
  restoreProtector(): void;
  markStack(depthBytes: number): void;
  isStackMarkOverwritten(): 0 | 1;
}

let addon: Addon | undefined;

function loadAddon(): Addon {
  if (addon) return addon;
  const module = { exports: {} };
  process.dlopen(module, ADDON_PATH);
  addon = module.exports as Addon;
  checkObjectLayout();
  checkClosureLayout(addon);
  return addon;
}

function getObjectKind(object: object): number {
  if (typeof object === "function")
    return types.isProxy(object) ? ObjectKind.functionProxy : ObjectKind.function;
  return Array.isArray(object) ? ObjectKind.array : ObjectKind.ordinary;
}

/** The addon cannot read the elements of binary data, nor find the target of every proxy. */
export function isTrackable(object: object): boolean {
  return typeof object === "function" || !(types.isProxy(object) || ArrayBuffer.isView(object));
}

export class WriteTracker {
  readonly #addon = loadAddon();
  readonly #objects: object[] = [];
  readonly #id = this.#addon.createTracker(this.#objects);

  /** The index of `object` is the number of earlier calls. `isGlobal` is for a `globalThis` of Node 20. */
  addObject(object: object, isGlobal = false): void {
    this.#objects[this.#objects.length] = object;
    this.#addon.addObject(this.#id, isGlobal ? ObjectKind.global : getObjectKind(object));
  }

  /** Forgets the writes to the object at `index` since the previous scan. */
  ignoreWrites(index: number): void {
    this.#addon.takeSnapshot(this.#id, index);
  }

  /** Does that for the first `count` objects, if each write was the assignment of an object to a property. */
  ignoreAssignments(count: number): void {
    this.#addon.updateSnapshots(this.#id, count);
  }

  /** Returns the index of an object that may have been written to since it was last returned, or -1. */
  findWrittenIndex(): number {
    return this.#addon.takeDirtyIndex(this.#id, 1);
  }

  /** Returns the next index that the last `findWrittenIndex` has found, or -1. */
  takeWrittenIndex(): number {
    return this.#addon.takeDirtyIndex(this.#id, 0);
  }
}

/** Returns the functions in the scopes around `closure`. It may omit a scope that an earlier call has listed. */
export function listCapturedFunctions(closure: object): object[] | undefined {
  return loadAddon().listCapturedFunctions(closure);
}

/** Returns a function that tells whether the stack has since grown `depthBytes` beyond its current size. */
export function watchStackDepth(depthBytes: number): () => boolean {
  const loadedAddon = loadAddon();
  loadedAddon.markStack(depthBytes);
  return () => loadedAddon.isStackMarkOverwritten() === 1;
}

/** Runs `callback`. If that invalidates exactly one of V8's protectors, V8 then takes it for valid again. */
export function runWithoutInvalidation(callback: () => void): void {
  loadAddon().recordProtectors();
  callback();
  loadAddon().restoreProtector();
}

/** Deletes a named property of a tracked object even if it is not configurable. Returns false if that has failed. */
export function deleteForcibly(object: object, key: string | symbol): boolean {
  if (Reflect.deleteProperty(object, key)) return true;
  // V8 makes an object a dictionary, which shares no attributes, when it loses any but its last property.
  const temporaryKeys = [Symbol(), Symbol()];
  for (const name of temporaryKeys) Reflect.defineProperty(object, name, { configurable: true });
  for (const name of temporaryKeys) Reflect.deleteProperty(object, name);
  loadAddon().makeConfigurable(object, getObjectKind(object), key);
  return Reflect.deleteProperty(object, key);
}

/** Throws unless the addon sees a write to each place in which V8 keeps a property. */
function checkObjectLayout(): void {
  const createFunction = () => function () {};
  const samples: [object: object, key: string | number][] = [
    [{ inline: 1 }, "inline"],
    [{ number: 0.5 }, "number"],
    [Object.assign(Object.create(null) as object, { entry: 1 }), "entry"],
    [Object.assign(createFunction(), { external: 1 }), "external"],
    [new Proxy(Object.assign(createFunction(), { target: 1 }), {}), "target"],
    [createFunction(), "prototype"],
    [[1], 0],
  ];
  const tracker = new WriteTracker();
  samples.forEach(([object, key], index) => {
    tracker.addObject(object);
    const value: unknown = Reflect.get(object, key);
    tracker.ignoreWrites(index);
    Reflect.set(object, key, typeof value === "number" ? value + 1 : {});
    if (tracker.findWrittenIndex() !== index || tracker.takeWrittenIndex() !== -1)
      throw createLayoutError();
  });
}

function checkClosureLayout(loadedAddon: Addon): void {
  const capturedClass = class extends Object {};
  const closure = () => capturedClass;
  loadedAddon.learnClosureLayout(closure, capturedClass);
  if (!loadedAddon.listCapturedFunctions(closure)?.includes(capturedClass))
    throw createLayoutError();
}

function createLayoutError(): Error {
  return new Error(`${ADDON_PATH} does not know the object layout of Node ${process.version}`);
}
